package mesh

import (
	"context"
	"slices"

	"harborline/internal/identity"
)

const (
	// A space has a relay for every devicesPerRelay devices, once there are too many for its hosts alone.
	devicesPerRelay = 6
	relaysFrom      = minHosts * devicesPerRelay
	maxRelays       = 64
)

// RelayCount returns how many relays a space should have in its pool. It depends on the audience
// alone, since the pool must be there before the traffic is, and costs nothing until then.
func RelayCount(devices int) int {
	if devices < relaysFrom {
		return 0
	}
	return min(devices/devicesPerRelay, maxRelays)
}

// RankRelays returns the peers that may relay a space, best first. The ranking follows the
// space and not its owner, so that one newsroom's busy spaces use different uplinks.
func RankRelays(entries []Entry, salt [32]byte) []Entry {
	bySpace := subjectOf("harborline relays", salt)
	ranked := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Down || e.Full || e.Hosting != HostAnyone })
	slices.SortFunc(ranked, func(a, b Entry) int { return bySpace.compare(a.Key, b.Key) })
	return ranked
}

// ProposeRelays is ProposeHosts for a space's pool of relays.
func (m *Mesh) ProposeRelays(ctx context.Context, owners []identity.PersonID, salt [32]byte, n int, exclude []identity.DeviceID) ([]identity.Card, error) {
	return m.propose(ctx, owners, salt, n, exclude, func() (peers []Seed) {
		for _, e := range RankRelays(m.Directory(), salt) {
			peers = append(peers, Seed{Key: e.Key, Address: e.Address})
		}
		return peers
	})
}
