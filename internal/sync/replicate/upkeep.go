package replicate

import (
	"cmp"
	"errors"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// ErrNoRoomForUpkeep means that the room which is left for erasures is kept for those that people ask for.
var ErrNoRoomForUpkeep = errors.New("old versions are no longer thinned in this space, to leave room for erasing; move the work to a new space")

func (n *Node) maxOverhead() int { return cmp.Or(n.cfg.Overhead, maxOverheadBytes) }

// MayThin reports why this device should order no more erasures in a space that nobody has asked for.
// Each takes some of its own room, and some of each host's for the report.
func (er *Eraser) MayThin(space authority.SpaceID) error {
	n := er.node
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil || s.graph == nil {
		return nil
	}
	used := s.overhead[allowance{n.self, item.Erasure}]
	for _, host := range s.graph.Hosts() {
		used = max(used, s.overhead[allowance{host, item.Erased}])
	}
	if used >= n.maxOverhead()/upkeepShare {
		return ErrNoRoomForUpkeep
	}
	return nil
}
