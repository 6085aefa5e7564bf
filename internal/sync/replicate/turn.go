package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A node that lacks much would be sent all of it by every peer that it talks to.
// So it lets one of them go first, and asks the others for what is then left.

// longRunBytes is the new records in one frame that suggest many more behind them.
const longRunBytes = 8 << 10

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

// recordTurn is the turn to bring a space's records.
type recordTurn struct {
	turn
	// arrivingUntil is set while a node that has yet to get the space's records is getting a long run of them.
	arrivingUntil time.Time
}

// tookRecords follows new records from the other end.
func (c *channel) tookRecords(bytes int) {
	s, t := c.space, &c.space.recordTurn
	if !s.witnessed && bytes >= longRunBytes && len(c.records.missing) > 0 {
		if t.arrivingUntil = s.wakeIn(turnPatience); t.holder == nil {
			t.take(c)
		}
	}
	t.extend(c, bytes)
}

// broughtAll follows the arrival of all the records that the other end announced.
func (c *channel) broughtAll() {
	t := &c.space.recordTurn
	if t.holder == c && !t.arrivingUntil.IsZero() {
		t.arrivingUntil = c.space.wakeIn(0)
	}
	t.end(c)
}

// awaitsRun reports whether the space's first records are still arriving. Until they all have, the node cannot
// tell what anyone else lacks or has. A witness never waits, so nobody can delay a cut by feeding it records.
func (s *space) awaitsRun() bool { return !s.witnessed && !s.recordTurn.arrivingUntil.IsZero() }

// endRun lets every channel go on, knowing what its other end has.
func (s *space) endRun() {
	if s.recordTurn.arrivingUntil.IsZero() {
		return
	}
	s.recordTurn.arrivingUntil = time.Time{}
	for _, c := range s.channels {
		if c.records.heard && !c.strange {
			c.replan(c.records.next)
			c.pruneBacklog()
		}
		c.wake()
	}
}

func (s *space) tickRun() {
	if s.due(s.recordTurn.arrivingUntil) {
		s.endRun()
	}
}

// waitsToAnnounce reports whether the other end would answer this node's heads with a long run of records.
func (c *channel) waitsToAnnounce() bool {
	return c.records.far && len(c.records.missing) > 0 || c.space != nil && !c.strange && c.space.awaitsRun()
}

// mayAnnounce reports whether to send this node's heads now. The other end answers
// them with every record that is missing here.
func (c *channel) mayAnnounce() bool {
	if c.waitsToAnnounce() {
		if c.space.recordTurn.taken(c) {
			return false
		}
		c.space.recordTurn.take(c)
	}
	c.records.far = false
	return true
}

// tickAnnounce looks again at heads that were held back.
func (c *channel) tickAnnounce() {
	if c.records.announce && (c.records.far || c.space.awaitsRun()) && !c.space.recordTurn.taken(c) {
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
