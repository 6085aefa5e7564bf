package members

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
)

// withoutHosts reports on this device's spaces that have no hosts, for which no community peer speaks.
// It returns what a suspended person keeps in them, and the names of those where that is not settled.
func (s *Service) withoutHosts(person identity.PersonID) (left mesh.Exposure, unsettled []string) {
	list, number := s.Joined(), s.Suspensions(person)
	for _, space := range s.Node.Spaces() {
		var hostless, follows bool
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived names nobody.
			hostless, follows = len(g.Hosts()) == 0 && g.Membership(s.Device.ID()) == authority.Member, g.Following() == list
		})
		if !hostless || s.Catalog.Deleted(catalog.RootOf(space)) {
			continue
		}
		in := s.exposureHere(space, list, person, number)
		if left |= in &^ mesh.Unconfirmed; in&mesh.Unconfirmed != 0 || follows && s.Access.MayLackGrants(space, person) != nil {
			unsettled = append(unsettled, s.Catalog.ScopePath(catalog.RootOf(space)))
		}
	}
	slices.Sort(unsettled)
	return left, unsettled
}

// exposureHere says what a person has in one of this device's spaces, given the number of their last suspension.
func (s *Service) exposureHere(space authority.SpaceID, list memberlist.ID, person identity.PersonID, number uint64) (in mesh.Exposure) {
	var shared bool
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone names nobody.
		in, shared = exposureIn(g, list, person, number), g.CountMembers(2) > 1
	})
	if shared && slices.ContainsFunc(s.Ledger.PendingIn(space), func(r *authority.Record) bool { return r.IsCut() && r.Person() == person }) {
		in |= mesh.Unconfirmed
	}
	return in
}
