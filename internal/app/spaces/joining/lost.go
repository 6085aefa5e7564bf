package joining

import (
	"context"
	"slices"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
)

// IsLost reports whether the hosts of a space that has not arrived say that this person was removed. That takes as many as
// most of those in its link, who may be their successors. The device goes on calling them, in case the person is let in again.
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
	out, in := s.askIfRemoved(ctx, space, hosts)
	lost := 2*out > len(link.Hosts)
	if !lost && in == 0 {
		others := slices.DeleteFunc(s.LikelyHosts(space, link), func(e mesh.Entry) bool {
			return slices.ContainsFunc(hosts, func(asked mesh.Entry) bool { return asked.Key == e.Key })
		})
		more, in := s.askIfRemoved(ctx, space, others)
		lost = in == 0 && 2*(out+more) > len(link.Hosts)
	}
	if lost {
		s.OwnList.Publish(lostEntry, space, true)
	}
	return lost
}

// askIfRemoved counts the peers that host a space and say that this person is out of it, or in it.
func (s *Service) askIfRemoved(ctx context.Context, space authority.SpaceID, peers []mesh.Entry) (out, in int) {
	answers := s.Mesh.AskForSpaces(ctx, peers, func(host identity.DeviceID) [][]byte {
		inquiry, err := gate.Inquire(s.Device, space, host)
		s.Life.LogFailure("asking about a space", err)
		return [][]byte{inquiry}
	})
	for host, shown := range answers {
		if slices.Contains(shown, gate.OutOf(space, host)) {
			out++
		} else if slices.Contains(shown, gate.FingerprintOf(space, host)) {
			in++
		}
	}
	return out, in
}

// lostEntry is the kind of entry in the person's list that keeps that answer.
const lostEntry = "lost"

// WasLost reports whether the hosts have ever said so. It only ends a reminder, since the person may have been let in again.
func (s *Service) WasLost(space authority.SpaceID) bool {
	return s.Mesh.Get(ownlist.Key(lostEntry, space)) != nil
}
