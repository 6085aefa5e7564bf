package members

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// withoutHosts reports on this device's spaces that have no hosts, for which no community peer speaks.
// It returns what a suspended person keeps in them, and the names of those where that is not settled.
func (s *Service) withoutHosts(person identity.PersonID) (left mesh.Exposure, unsettled []string) {
	list, number := s.Joined(), s.Suspensions(person)
	for _, space := range s.Node.Spaces() {
		var in mesh.Exposure
		var follows, shared bool
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived names nobody.
			if len(g.Hosts()) == 0 && g.Membership(s.Device.ID()) == authority.Member {
				in, follows, shared = exposureIn(g, list, person, number), g.Following() == list, g.CountMembers(2) > 1
			}
		})
		if in == 0 && !follows || s.Catalog.Deleted(catalog.RootOf(space)) {
			continue
		}
		left |= in &^ mesh.Unconfirmed
		pending := shared && slices.ContainsFunc(s.Ledger.PendingIn(space), func(r *authority.Record) bool { return r.IsCut() && r.Person() == person })
		if in&mesh.Unconfirmed != 0 || pending || follows && s.Access.MayLackGrants(space, person) != nil {
			unsettled = append(unsettled, s.Catalog.ScopePath(catalog.RootOf(space)))
		}
	}
	slices.Sort(unsettled)
	return left, unsettled
}
