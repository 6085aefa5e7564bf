package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
)

// unchecked are groups of hosts none of which has answered yet: those that a link or a notice named, and those that a late record
// dismissed. A first copy may be a stolen owner's device's, whose own host upholds it. So they are called whatever the records say.
type unchecked struct {
	space *space
	// named has the peers of each, the oldest first.
	named [][]identity.DeviceID
}

func (u *unchecked) has(peer identity.DeviceID) bool {
	return slices.ContainsFunc(u.named, func(peers []identity.DeviceID) bool { return slices.Contains(peers, peer) })
}

// add takes a group. Later ones cannot crowd out the first, and an empty one ends the search.
func (u *unchecked) add(peers []identity.DeviceID) {
	if len(peers) == 0 {
		u.set(nil)
	} else if slices.ContainsFunc(peers, func(peer identity.DeviceID) bool { return !u.has(peer) }) && !u.met(peers) {
		u.set(append(slices.Clip(u.named[:min(len(u.named), maxUnchecked-1)]), slices.Clone(peers)))
	}
}

func (u *unchecked) set(named [][]identity.DeviceID) {
	if slices.EqualFunc(named, u.named, slices.Equal) {
		return
	}
	u.named = named
	b := append(layout.Meta(layout.TagUnchecked, u.space.id, 0), byte(len(named)))
	for _, peers := range named {
		b = flat.AppendKeys(b, peers)
	}
	u.space.n.disk.remember(b)
}

func (u *unchecked) restore(r *flat.Reader) {
	u.named = make([][]identity.DeviceID, r.Uint8())
	for i := range u.named {
		u.named[i] = flat.Keys[identity.DeviceID](r)
	}
}

// met reports whether one of some peers is a host, and has given all its records.
func (u *unchecked) met(peers []identity.DeviceID) bool {
	return slices.ContainsFunc(u.space.channels, func(c *channel) bool { return c.host && c.answered() && slices.Contains(peers, c.link.peer) })
}

// call keeps a channel to each that the records do not have as a member, until it has shown that it is none.
func (u *unchecked) call() {
	s := u.space
	if s.membership != authority.Member {
		return
	}
	var left [][]identity.DeviceID
	for _, peers := range u.named {
		if u.met(peers) {
			continue
		}
		peers = slices.DeleteFunc(slices.Clone(peers), func(peer identity.DeviceID) bool {
			if s.graph.Membership(peer) == authority.Member {
				return !s.graph.IsHost(peer)
			}
			c, _ := s.routes.reach(peer, protocol.Quiet, otherBackoff)
			return c != nil && c.answered() && (c.theirs == 0 || c.theirs&protocol.Removed != 0)
		})
		if len(peers) > 0 {
			left = append(left, peers)
		}
	}
	u.set(left)
}
