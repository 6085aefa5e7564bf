package replicate

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// Came returns a time by which a version had reached this device, and one by which the space's first had.
// Unlike [Reader.HeldBy] it needs no other clock in reach. What has yet to be dated came now.
func (rd *Reader) Came(space authority.SpaceID, version item.ID) (by, first time.Time) {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.history.Readable(space, version)
	if err != nil {
		return n.now, n.now
	}
	date := func(position uint64) time.Time {
		if marked, dated := n.spaces[space].ages.line.By(position); dated {
			return marked
		}
		return n.now
	}
	return date(uint64(e.Ref)), date(0)
}
