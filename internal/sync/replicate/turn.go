package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A node that lacks much would be sent all of it by every peer that it talks to.
// So it lets one of them go first, and asks the others for what is then left.

// turn is one channel's right to go first. It lasts while that channel brings news.
type turn struct {
	holder *channel
	until  time.Time
	// lapses counts the holders in a row that lost it without finishing.
	lapses int
}

// taken reports whether another channel has the turn, and if so books a tick for its end.
func (t *turn) taken(c *channel) bool {
	return t.holder != nil && t.holder != c && t.lapses < maxLapses && t.holder.link.well() && !c.space.due(t.until)
}

func (t *turn) take(c *channel) {
	if t.holder != c {
		if t.holder != nil {
			t.lapses++
		}
		t.holder, t.until = c, c.link.n.now.Add(turnPatience)
	}
}

// extend pays for new bytes with time, so that a trickle does not keep the others waiting.
func (t *turn) extend(c *channel, bytes int) {
	if t.holder == c {
		t.until = earlier(t.until.Add(time.Duration(bytes)*time.Second/turnBytesPerSecond), c.link.n.now.Add(turnPatience))
	}
}

func (t *turn) end(c *channel) {
	if t.holder == c {
		*t = turn{}
		c.space.wakeIn(0)
	}
}

// mayAnnounce reports whether to send this node's heads now. The other end answers
// them with every record that is missing here.
func (c *channel) mayAnnounce() bool {
	f := &c.records
	if !f.far {
		return true
	}
	if len(f.missing) > 0 {
		if c.space.recordTurn.taken(c) {
			return false
		}
		c.space.recordTurn.take(c)
	}
	f.far = false
	return true
}

// tickAnnounce looks again at heads that were held back.
func (c *channel) tickAnnounce() {
	if c.records.far && c.records.announce && !c.space.recordTurn.taken(c) {
		c.wake()
	}
}

// mayCompare reports whether a comparison can go ahead. Until a shelf is in step with a
// peer that has caught up, those that this node sought out take turns.
func (c *channel) mayCompare(sh *shelf) bool {
	s := c.space
	if !c.opener && !s.takesTurns(sh) || slices.ContainsFunc(s.channels, func(o *channel) bool { return o.supplies(sh) && o.views[sh.slot].settled }) {
		return true
	}
	if sh.turn.taken(c) && sh.turn.holder.supplies(sh) {
		return false
	}
	if c.supplies(sh) {
		sh.turn.take(c)
	}
	return true
}

// passesOver reports whether to leave the start of a comparison unanswered, and to start one
// when this node is free to. Two at once would send everything twice.
func (c *channel) passesOver(sh *shelf) bool {
	s := c.space
	if c.views[sh.slot].probed {
		return c.supplies(sh) && (c.opener || s.takesTurns(sh)) // Never at both ends.
	}
	return s.takesTurns(sh) && (!s.witnessed || !c.mayCompare(sh))
}

// supplies reports whether the other end is likely to have all of a shelf, and to send it.
func (c *channel) supplies(sh *shelf) bool {
	return c.shares(sh) && c.mode == protocol.Full && c.theirs&protocol.Ready != 0 && c.link.well()
}

// takesTurns reports whether this node is a host that lets only one peer at a time fill a shelf.
func (s *space) takesTurns(sh *shelf) bool {
	return s.filling() || s.host && s.fresh.Phase() == freshness.Starting && sh.turn.holder != nil
}

// filling reports whether this node is a host that started with an empty or restored store,
// and has yet to fetch the content.
func (s *space) filling() bool { return s.host && s.fresh.Phase() <= freshness.Rebuilding }
