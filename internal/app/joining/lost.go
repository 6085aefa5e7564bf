package joining

import (
	"context"
	"slices"

	"harborline/internal/app/links"
	"harborline/internal/app/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
)

// IsLost asks the hosts in the link of a space that has not arrived, and reports whether most say that this person was removed.
// The device goes on calling them even so, in case the person is let in again.
func (s *Service) IsLost(ctx context.Context, space authority.SpaceID) bool {
	link, err := links.Unmarshal(s.Mesh.List()[ownlist.Key(ownlist.SpaceEntry, space)])
	if err != nil { // Only a notice has named it.
		link, _ = s.Joined.Lookup(space)
	}
	var hosts []mesh.Entry
	for _, host := range link.Hosts {
		if address, known := s.Mesh.Address(host.Key); known {
			hosts = append(hosts, mesh.Entry{Key: host.Key, Address: address})
		}
	}
	answers := s.Mesh.AskForSpaces(ctx, hosts, func(host identity.DeviceID) [][]byte {
		inquiry, err := gate.Inquire(s.Device, space, host)
		s.Life.LogFailure("asking about a space", err)
		return [][]byte{inquiry}
	})
	out := 0
	for host, shown := range answers {
		if slices.Contains(shown, gate.OutOf(space, host)) {
			out++
		}
	}
	lost := 2*out > len(link.Hosts)
	if lost {
		s.OwnList.Publish(lostEntry, space, true)
	}
	return lost
}

// lostEntry is the kind of entry in the person's list that keeps that answer.
const lostEntry = "lost"

// WasLost reports whether the hosts have ever said so. It only ends a reminder, since the person may have been let in again.
func (s *Service) WasLost(space authority.SpaceID) bool {
	return s.Mesh.Get(ownlist.Key(lostEntry, space)) != nil
}
