package access

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// Sees lists what a person can see in some spaces, as far as this device is shown.
func (s *Service) Sees(ctx context.Context, spaces []authority.SpaceID, person identity.PersonID) (schema.Sight, error) {
	out := schema.Sight{Person: person.String(), Name: s.Names.In(catalog.AnySpace)[person.String()]}
	for _, space := range spaces {
		if err := s.Holder(space).seenIn(ctx, space, person, person == s.Device.Person(), &out); err != nil {
			return schema.Sight{}, err
		}
	}
	slices.SortFunc(out.Scopes, func(a, b schema.SeenScope) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Scope, b.Scope))
	})
	slices.Sort(out.Unsure)
	return out, nil
}

func (s *Service) seenIn(ctx context.Context, space authority.SpaceID, person identity.PersonID, self bool, out *schema.Sight) error {
	if self { // In a source's space that is an alias.
		person = s.Device.Person()
	}
	root, names := catalog.RootOf(space), s.Names.In(space)
	closed, err := answer(ctx, s, root, func(g *authority.Graph) bool {
		view := s.Catalog.ViewOf(g)
		g.On(today(), func() {
			for _, scope := range view.Scopes(g) {
				why, _ := view.Why(g, person, scope, max(view.Level(g, person, scope), authority.Read)) // Closed groups are reported below.
				if self {
					why = view.WhySelf(g, person, scope, max(g.Level(person, scope), authority.Read))
				}
				if why.Allowed && scope != space.Public() {
					held := schema.Holding{Scope: scope.String(), Path: names.Of(scope.String()), Level: apitypes.Level(why.Level)}
					out.Scopes = append(out.Scopes, schema.SeenScope{Holding: held, Why: why.Text(apitypes.Words(names))})
					out.Name = cmp.Or(out.Name, names[person.String()])
				}
			}
		})
		return !self && slices.ContainsFunc(g.Scopes(), view.Closed)
	})
	switch name := s.Catalog.ScopePath(root); {
	case s.isBehindHosts(space):
		out.Unsure = append(out.Unsure, name+": this device has not caught up with its hosts")
	case len(s.Node.Cuts.Undecided(space)) > 0:
		out.Unsure = append(out.Unsure, name+": a late removal has yet to be judged")
	case closed:
		out.Unsure = append(out.Unsure, name+": only an admin can tell who is in its closed groups")
	}
	return err
}
