package replicate

import (
	"slices"

	"harborline/internal/authority"
)

// A space is inspected every second from when anything happens in it until it owes nobody anything. A quiet one is never looked at.

// stir follows anything that may leave the space owing something.
func (s *space) stir() {
	if s != nil && !s.stirred {
		s.stirred, s.n.stirred = true, append(s.n.stirred, s)
	}
}

func (n *Node) inspectSpaces() {
	capacity, spaces := n.uplink.Load(n.now).Capacity, n.stirred
	n.stirred = nil
	for _, s := range spaces {
		if s.host || s.relaying {
			s.inspectOverload(capacity)
		}
		for _, c := range s.channels {
			c.lag.inspect()
		}
		if s.stirred = false; s.brake.On() || slices.ContainsFunc(s.channels, (*channel).owesAnything) {
			s.stir()
		}
	}
}

func (c *channel) owesAnything() bool {
	return c.lag.reasons&^lagWithheld != 0 || !c.lag.unsentSince.IsZero() || c.membership == authority.Member && !c.records.allSent() ||
		!c.follower.cursor.Idle() || c.backlog.owes() || slices.ContainsFunc(c.queue.lanes[:], func(lane []*outgoing) bool { return len(lane) > 0 })
}
