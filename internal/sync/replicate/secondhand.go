package replicate

import (
	"time"

	"harborline/internal/sync/protocol"
)

// secondHand is the last run of grants and device records that a device had from a host. The other hosts most likely
// have them too, and show that by sending them. So the device waits a little before it passes them on.
type secondHand struct {
	// from and to are positions in the graph.
	from, to int
	// passOnAt is set while they wait.
	passOnAt time.Time
}

// note follows the records that a channel has brought, from a position on.
func (h *secondHand) note(c *channel, from int) {
	s := c.space
	if s.host || !c.host || from == s.recordCount() {
		return
	}
	for i := from; i < s.recordCount(); i++ {
		if !s.graph.At(i).OnlyAdmits() {
			return
		}
	}
	if h.to != from {
		h.from = from
	}
	if h.to = s.recordCount(); h.passOnAt.IsZero() {
		h.passOnAt = s.wakeIn(copyPatience)
	}
}

// withheldFrom reports whether they are all that a channel owes, and nothing else waits to follow them.
// A relay shows nothing, and has a host of its own, so for one they wait until then.
func (h *secondHand) withheldFrom(c *channel) bool {
	return h.from <= c.records.next && c.records.next < h.to && h.to == c.space.recordCount() && !c.checks.due && !c.delivery().busy() &&
		(c.withRelay() || c.host && c.theirs&protocol.Current != 0 && !h.passOnAt.IsZero())
}

func (h *secondHand) tick(s *space) {
	if s.due(h.passOnAt) {
		h.passOnAt = time.Time{}
		s.wakeChannels()
	}
}
