// Package access grants and revokes access, and says who has it and why.
package access

import (
	"context"
	"fmt"
	"strings"
	"time"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/hosting"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service answers and changes who may do what.
type Service struct {
	Device   *identity.Device
	Counters *metrics.Counters
	Node     *replicate.Node
	Vault    *vault.Vault

	Life     *lifetime.Lifetime
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Reach    *dial.Service
	Arrival  *awaitsync.Waiter
	Joining  *joining.Service
	Names    *naming.Resolver
	Ledger   *records.Ledger
	Hosting  *hosting.Service
	Moving   *moves.Open
	Door     *door.Door

	// Holder returns the one that acts in a space, which for a source's space is that of an alias.
	Holder func(space authority.SpaceID) *Service

	// Guests lists those who have been given the one document that a target names.
	Guests func(target string) []schema.Access

	// Lifts returns the number of a person's last suspension on the list of members, and refuses someone who is suspended now.
	Lifts func(context.Context, identity.PersonID) (uint64, error)

	// horizons keeps two grants from drawing one scope's horizon at once.
	horizons await.Locks[authority.ScopeID]
}

// answer asks a space's graph a question, and returns once every cut that the
// answer could reveal is durable: a revocation counts as seen only then.
func answer[T any](ctx context.Context, s *Service, scope vault.Scope, ask func(*authority.Graph) T) (T, error) {
	out, err := catalog.InGraph(s.Node, scope.Space, func(g *authority.Graph) (T, error) { return ask(g), nil })
	if err != nil {
		return out, err
	}
	return out, s.Node.Seen(ctx)
}

func today() authority.EndDate { return authority.EndDate(time.Now().Unix()) }

// Can says whether a person has a level on target, which is SCOPE or SCOPE:PATH, and why.
func (s *Service) Can(ctx context.Context, who string, level schema.Level, target string) (schema.Answer, error) {
	wanted, err := input.ParseLevel(level)
	if err != nil {
		return schema.Answer{}, err
	}
	scope, fresh, err := s.Names.Target(target)
	if err != nil {
		return schema.Answer{}, err
	}
	person, err := s.Names.Member(scope.Space, who)
	if err != nil {
		return schema.Answer{}, err
	}
	self := person == s.Device.Person()
	if !self {
		if err := s.Names.CheckOpen(ctx, scope); err != nil {
			return schema.Answer{}, err
		}
	}
	if err := awaitVerdicts(ctx, s, scope.Space, func(g *authority.Graph) bool { return g.Level(person, scope.ID) >= wanted }); err != nil {
		return schema.Answer{}, err
	}
	names, certain := s.Names.In(scope.Space), false
	out, err := answer(ctx, s, scope, func(g *authority.Graph) schema.Answer {
		var why authority.Explanation
		view := s.Catalog.ViewOf(g)
		explain := func() {
			if self {
				why, certain = view.WhySelf(g, person, scope.ID, wanted), true
			} else if !view.Closed(scope.ID) {
				why, certain = view.Why(g, person, scope.ID, wanted)
			}
		}
		g.On(today(), explain)
		return schema.Answer{
			Allowed: why.Allowed, Why: why.Text(apitypes.Words(names)), Rules: g.Rules(), Heads: apitypes.IDs(g.Heads()), Level: apitypes.Level(why.Level), Freshness: fresh,
		}
	})
	if err == nil && !out.Allowed {
		for _, guest := range s.Guests(target) {
			if has, _ := input.ParseLevel(guest.Level); guest.Person == person.String() && has >= wanted {
				out.Allowed, out.Level, out.Why = true, guest.Level, "They have "+guest.Through+"."
				return out, nil
			}
		}
	}
	if err == nil && !certain {
		return schema.Answer{}, schema.Errorf(schema.CodeForbidden, "that depends on whether %s is in a closed group that has access to %s", names.Of(person.String()), s.Catalog.ScopePath(scope)).
			WithHint("an admin of the space can tell you")
	}
	return out, err
}

// Who lists everyone with access to target, which is SCOPE or SCOPE:PATH.
func (s *Service) Who(ctx context.Context, target string) ([]schema.Access, error) {
	return askRoster(ctx, s, target, roster.access)
}

// Roster is Who with its freshness. With groups, it goes on with the people who are only in groups inside target.
func (s *Service) Roster(ctx context.Context, target string, groups bool) (_ []schema.Access, fresh schema.Freshness, _ error) {
	var in vault.Scope
	list := func(r roster) []schema.Access {
		if in, fresh = (vault.Scope{Space: r.g.Space(), ID: r.scope}), r.fresh; groups {
			return append(r.access(), r.inGroups()...)
		}
		return r.access()
	}
	access, err := askRoster(ctx, s, target, list)
	if err == nil && len(s.Node.Cuts.Undecided(in.Space)) > 0 {
		if err = awaitVerdicts(ctx, s, in.Space, levelsIn(in.ID, groups)); err == nil {
			access, err = askRoster(ctx, s, target, list)
		}
	}
	if err != nil {
		return nil, fresh, err
	}
	return append(access, s.Guests(target)...), fresh, nil
}

// Graph returns the delegation graph of target's space, with everyone who has access to target.
func (s *Service) Graph(ctx context.Context, target string) (schema.Graph, error) {
	var in vault.Scope
	out, err := askRoster(ctx, s, target, func(r roster) schema.Graph {
		in = vault.Scope{Space: r.g.Space(), ID: r.scope}
		return schema.Graph{
			Space: in.Space.String(), Scope: r.scope.String(), Owners: apitypes.IDs(r.g.Owners()), Heads: apitypes.IDs(r.g.Heads()), Names: r.names,
			Grants: apitypes.Grants(r.view.Grants(r.g, r.g.Grants(), r.scope)), Access: r.access(), InGroups: r.inGroups(), Freshness: r.fresh,
		}
	})
	if err == nil && turnsOnAny(s, in.Space, s.Node.Cuts.Undecided(in.Space), levelsIn(in.ID, true)) { // An admin needs it to review that record.
		out.Freshness = schema.Freshness{Reason: "it " + undecidedReason}
	}
	out.Scopes = s.Catalog.DescribeScopes(in.Space)
	return out, err
}

// roster describes the people of one open scope. It is valid only under the node's lock.
type roster struct {
	g     *authority.Graph
	view  visible.View
	scope authority.ScopeID
	// guestGroup is nil unless the scope is one.
	guestGroup *catalog.GuestGroup
	names      schema.Names
	fresh      schema.Freshness
}

func askRoster[T any](ctx context.Context, s *Service, target string, ask func(roster) T) (out T, _ error) {
	scope, fresh, err := s.Names.Target(target)
	if err != nil {
		return out, err
	}
	if err := s.Names.CheckOpen(ctx, scope); err != nil {
		return out, err
	}
	names, guestGroup := s.Names.In(scope.Space), s.Catalog.GuestGroup(scope)
	out, err = catalog.InGraph(s.Node, scope.Space, func(g *authority.Graph) (T, error) {
		view := s.Catalog.ViewOf(g)
		if view.Closed(scope.ID) { // lost just now
			return out, catalog.ErrClosed()
		}
		return ask(roster{g, view, scope.ID, guestGroup, names, fresh}), nil
	})
	if err != nil {
		return out, err
	}
	return out, s.Node.Seen(ctx)
}

func (r roster) access() []schema.Access {
	var who []authority.Access
	var level authority.Level
	r.g.On(today(), func() {
		who, level = r.view.Who(r.g, r.scope), r.view.Unlisted(r.g, r.scope)
		if r.guestGroup != nil { // Whoever reads the original reads what is written in the copy.
			who, level = r.view.WhoOfEither(r.g, r.scope, r.guestGroup.Team.ID)
		}
	})
	out := apitypes.Access(who, r.names)
	if r.guestGroup != nil && r.guestGroup.OtherGuests > 0 {
		out = append(out, schema.Access{
			Closed: true, Guest: true, Name: fmt.Sprintf("other guests (%d)", r.guestGroup.OtherGuests), Level: schema.Read, Through: "their own shares of this document",
		})
	}
	if level > authority.None {
		out = append(out, schema.Access{
			Closed: true, Name: "members of a closed group", Level: apitypes.Level(level), Through: "only they and their admins see who they are",
		})
	}
	return out
}

func (r roster) inGroups() []schema.Access {
	out := []schema.Access{}
	var guests []visible.Guest
	r.g.On(today(), func() { guests = r.view.Guests(r.g, r.scope) })
	for _, guest := range guests {
		person := guest.Person.String()
		access := schema.Access{Person: person, Name: r.names[person], Level: schema.None, Groups: describeHoldings(guest.Groups, r.names)}
		var groups []string
		for _, held := range access.Groups {
			groups = append(groups, fmt.Sprintf("%s on %s", held.Level, held.Path))
		}
		access.Through = "only " + strings.Join(groups, ", ")
		out = append(out, access)
	}
	return out
}

func describeHoldings(held []visible.Holding, names schema.Names) []schema.Holding {
	out := make([]schema.Holding, len(held))
	for i, h := range held {
		scope := h.Scope.String()
		out[i] = schema.Holding{Scope: scope, Path: names.Of(scope), Level: apitypes.Level(h.Level)}
	}
	return out
}

func describeRoute(route authority.Route, names schema.Names) schema.Route {
	out := schema.Route{Scope: route.Scope.String(), Level: apitypes.Level(route.Level), Why: route.Text(apitypes.Words(names))}
	var cutters []identity.PersonID
	for _, step := range route.Steps {
		out.Grants = append(out.Grants, apitypes.Grant(step.Grant))
		cutters = append(cutters, step.Cutters...)
	}
	out.CutBy = apitypes.IDs(codec.SortIDs(cutters))
	return out
}
