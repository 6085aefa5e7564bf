package replicate

import (
	"slices"

	"harborline/internal/identity"
)

// CanSpare reports whether the dial of a peer that is under way has no urgency: every space that waits for it
// is served by another host, and no request, hand-over or missing content calls for this one.
func (n *Node) CanSpare(peer identity.DeviceID) bool {
	n.lock()
	defer n.unlock()
	r := n.dialer.remotes[peer]
	return r != nil && len(r.waiting) > 0 && !slices.ContainsFunc(r.waiting, func(s *space) bool { return !s.routes.canSpare(peer) })
}

func (rt *routes) canSpare(peer identity.DeviceID) bool {
	s := rt.space
	return !s.host && rt.primary.serves() && s.graph != nil && s.graph.IsHost(peer) &&
		!rt.consulting.begun && !slices.Contains(rt.guests, peer) && !s.fresh.DoubtsDisk() && !s.needed() && !s.asking.starved
}
