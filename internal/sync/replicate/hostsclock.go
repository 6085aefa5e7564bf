package replicate

import (
	"time"

	"harborline/internal/authority"
)

// HostClock bounds what one host's clock reads now, by the last comparison with it.
type HostClock struct{ Earliest, Latest time.Time }

// HostClocks returns those of a space's hosts that have been compared since the start, and how many hosts there are.
func (n *Node) HostClocks(id authority.SpaceID) (compared []HostClock, hosts int) {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return nil, 0
	}
	all, now := s.graph.Hosts(), n.clock()
	for _, host := range all {
		if c := n.clocks.compared[host]; c != nil {
			offset := c.Offset()
			compared = append(compared, HostClock{now.Add(offset.Least), now.Add(offset.Most)})
		} else if host == n.self {
			compared = append(compared, HostClock{now, now})
		}
	}
	return compared, len(all)
}

// CompareClocks asks those of a space's hosts that are connected, and have not been asked yet. A device otherwise asks only the one that it reads from.
func (n *Node) CompareClocks(id authority.SpaceID) {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return
	}
	for _, c := range s.channels {
		if r := &c.link.renewal; c.host && c.link.well() && r.clock == nil && r.askedAt.IsZero() {
			r.askWithin(0)
		}
	}
}
