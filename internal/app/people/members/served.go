package members

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
)

// Serves returns the people whom this device may serve in the spaces that follow the list, and for which no host reports to a keeper.
// Someone whom it has removed is among them until that is confirmed.
func (s *Service) Serves(reports func(host identity.DeviceID) bool) (served []mesh.Served) {
	var list memberlist.ID
	if !s.Mesh.SuspensionList(func(l *memberlist.List) { list = l.ID() }) {
		return nil
	}
	m, spacesOf := s.Membership.Get(), map[identity.PersonID][]authority.SpaceID{}
	for _, space := range s.Node.Spaces() {
		var people []identity.PersonID
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived is served to nobody.
			if g.Following() != list || slices.ContainsFunc(g.Hosts(), reports) || g.Membership(s.Device.ID()) != authority.Member {
				return
			}
			for _, grant := range g.Grants() {
				people = append(people, grant.To.Person)
			}
			people = append(people, g.Owners()...)
		})
		if len(people) > 0 && !s.Catalog.Deleted(catalog.RootOf(space)) {
			for _, person := range codec.SortIDs(people) {
				spacesOf[person] = append(spacesOf[person], space)
			}
		}
	}
	delete(spacesOf, identity.PersonID{})
	delete(spacesOf, s.Device.Person())
	for person, spaces := range spacesOf {
		one := mesh.Served{Person: person}
		if s.Mesh.SuspensionList(func(l *memberlist.List) { one.Suspension = l.Suspensions(person) }); m != nil {
			one.Key = m.Secret.ServedKey(person)
		}
		for _, space := range spaces {
			one.Left |= s.exposureHere(space, list, person, one.Suspension)
		}
		if one.Left != 0 && s.Secrecy(person) != Source {
			served = append(served, one)
		}
	}
	return served
}
