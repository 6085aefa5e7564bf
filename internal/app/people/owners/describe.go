package owners

import (
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

func (s *Service) describeCharter(space authority.SpaceID, c authority.Charter) schema.Ownership {
	out := schema.Ownership{Space: space.String(), Owners: apitypes.IDs(c.Owners), ForSource: s.Self.IsAlias}
	if out.ForSource {
		out.Standby = strings.Join(apitypes.IDs(without(c.Trustees.People, s.Device.Person())), "")
	} else if c.Trustees.Need > 0 {
		out.Trustees = &schema.Quorum{People: apitypes.IDs(c.Trustees.People), Need: c.Trustees.Need}
	}
	return out
}

// describe says what a proposal would do, as far as this device can tell.
func (s *Service) describe(p proposal) schema.OwnerChange {
	if p.record == nil {
		return schema.OwnerChange{}
	}
	space, charter, approvers := p.record.Space(), p.record.Charter(), p.approvers()
	out := schema.OwnerChange{Ownership: s.describeCharter(space, charter), Approved: apitypes.IDs(approvers)}
	out.Names, out.Name = s.Names.In(space), s.Catalog.ScopeNames(space)[space.Root()]
	for _, person := range without(codec.SortIDs(slices.Concat(charter.Owners, charter.Trustees.People)), s.Device.Person()) {
		if _, known := s.Contacts.Table.Lookup(person); !known && !out.ForSource {
			out.Unknown = append(out.Unknown, person.String())
		}
	}
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		if g.Enacted(p.record) != nil {
			return
		}
		removed, view := without(g.Owners(), charter.Owners...), s.Catalog.ViewOf(g)
		out.Removed, out.Ended = apitypes.IDs(removed), apitypes.Grants(view.Grants(g, g.Unseen(p.record), space.Root()))
		if len(removed) > 0 {
			s.describeLosses(g, p, removed, &out)
		}
		for _, before := range g.Charters() {
			if q := before.Deciders(); q.Lacks(approvers) > 0 {
				out.Awaits = append(out.Awaits, schema.Quorum{People: apitypes.IDs(without(q.People, approvers...)), Need: q.Lacks(approvers)})
			}
		}
	})
	return out
}

func without(people []identity.PersonID, others ...identity.PersonID) []identity.PersonID {
	return slices.DeleteFunc(slices.Clone(people), func(person identity.PersonID) bool { return slices.Contains(others, person) })
}

func errAwaits(change schema.OwnerChange) error {
	var lacking []string
	for _, q := range change.Awaits {
		names := make([]string, len(q.People))
		for i, person := range q.People {
			names[i] = change.Names.Of(person)
		}
		lacking = append(lacking, fmt.Sprintf("%d more of %s", q.Need, strings.Join(names, ", ")))
	}
	return schema.Errorf(schema.CodeForbidden, "nothing was changed: it needs the approval of %s", strings.Join(lacking, "; and ")).
		WithHint("send them the proposal for `harborline owner approve`, and then give all the answers at once")
}
