package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A node that lacks much would be sent all of it by every peer that it talks to.
// So it lets one of them go first, and asks the others for what is then left.

// turn is one channel's right to go first. It lasts while that channel's link brings news in any turn that it holds,
// since each of many spaces gets only a trickle of the link that they share.
type turn struct {
	holder *channel
	until  time.Time
	// lapses counts the holders in a row that lost it without finishing.
	lapses int
}

// taken reports whether another channel has the turn, and if so books a tick for its end.
func (t *turn) taken(c *channel) bool {
	return t.holder != nil && t.holder != c && t.lapses < maxLapses && t.holder.link.well() && !c.space.due(pace.Later(t.until, t.holder.link.turnsUntil))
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
	if l := c.link; t.holder == c {
		l.turnsUntil = pace.Earlier(pace.Later(t.until, l.turnsUntil).Add(time.Duration(bytes)*time.Second/turnBytesPerSecond), l.n.now.Add(turnPatience))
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
	space *space
	turn
	// arrivingUntil is set while a node that has yet to get the space's records is getting a long run of them.
	arrivingUntil time.Time
	// source is the host that this device would take a very long run from. The turn is kept for it until sourceBy.
	source   identity.DeviceID
	sourceBy time.Time
}

// chooseSource spreads a very long run over all the hosts, even in a space whose devices all prefer the same one.
func (t *recordTurn) chooseSource() {
	s := t.space
	if t.source != nobody || t.holder != nil || s.host || s.membership != authority.Member || len(s.graph.Hosts()) < 2 {
		return
	}
	t.source, t.sourceBy = rankedFor(s.n.self[:], s.graph.Hosts())[0], s.wakeIn(grace)
	s.reroute()
}

// callSource keeps a channel to the source.
func (t *recordTurn) callSource() {
	if t.source != nobody {
		t.space.routes.reach(t.source, protocol.Quiet, hostBackoff)
	}
}

// keepsWaiting reports whether the turn is another channel's, or is kept for one.
func (t *recordTurn) keepsWaiting(c *channel) bool {
	return t.taken(c) || t.holder == nil && t.source != nobody && t.source != c.link.peer && !t.space.due(t.sourceBy)
}

// takeOver is take for a peer that is about to be asked. The last holder would go on sending the same
// records for as long as it had any, and nothing but the end of its channel stops that. Routing opens another.
func (t *recordTurn) takeOver(c *channel) {
	last := t.holder
	if t.take(c); last != nil && last != c && last.opener && !t.space.witnessed && t.lapses < maxLapses {
		last.close()
	}
}

// awaitsRun reports whether the space's first records are still arriving. Until they all have, the node cannot
// tell what anyone else lacks or has. A witness never waits, so nobody can delay a cut by feeding it records.
func (t *recordTurn) awaitsRun() bool { return !t.space.witnessed && !t.arrivingUntil.IsZero() }

// endRun lets every channel go on, knowing what its other end has.
func (t *recordTurn) endRun() {
	if t.arrivingUntil.IsZero() {
		return
	}
	t.arrivingUntil = time.Time{}
	for _, c := range t.space.channels {
		if c.records.heard && !c.admission.strange() {
			c.records.replan(c.records.next)
			c.records.pruneBacklog()
		}
		c.wake()
	}
}

func (t *recordTurn) tickRun() {
	if t.space.due(t.arrivingUntil) {
		t.endRun()
	}
	if t.source != nobody && !slices.ContainsFunc(t.space.channels, func(c *channel) bool { return c.host && len(c.records.missing) > 0 }) {
		t.source = nobody
		t.space.reroute()
	}
}

// mayStart reports whether a comparison can go ahead. Until a set is in step with a
// peer that has caught up, those that this node sought out take turns.
func (cs *comparisons) mayStart(set *history.ItemSet) bool {
	c := cs.channel
	s := c.space
	if s.isPromised(set) {
		return false
	}
	if !c.opener && !s.takesTurns(set) || slices.ContainsFunc(s.channels, func(o *channel) bool { return o.compare.supplies(set) && o.compare.sets[set.Slot].settled() }) {
		return true
	}
	// A device cannot preview, so a host does not wait for one.
	if holder := turnOf(set).holder; turnOf(set).taken(c) && holder.compare.supplies(set) && (holder.host || !c.mayPreview()) {
		return false
	}
	if cs.supplies(set) {
		turnOf(set).take(c)
	}
	return true
}

// passesOver reports whether to leave the start of a comparison unanswered, and to start one
// when this node is free to. Two at once would send everything twice. A start that the other end
// made instead of answering is passed over only for another's turn, or two new hosts would take turns at that without end.
func (cs *comparisons) passesOver(set *history.ItemSet, instead bool) bool {
	s := cs.channel.space
	if cs.sets[set.Slot].probed {
		// The two starts have crossed, and the opener's goes on.
		return cs.supplies(set) && (cs.channel.opener || s.takesTurns(set) && cs.channel.ours&protocol.Ready == 0)
	}
	return s.takesTurns(set) && (!s.witnessed && !instead || !cs.mayStart(set))
}

// supplies reports whether the other end is likely to have all of a set, and to send it.
func (cs *comparisons) supplies(set *history.ItemSet) bool {
	c := cs.channel
	return c.shares(set) && c.mode == protocol.Full && c.theirs&protocol.Ready != 0 && c.link.well()
}

// takesTurns reports whether this node is a host that lets only one peer at a time fill a set.
func (s *space) takesTurns(set *history.ItemSet) bool {
	return s.awaitsContent() || s.host && s.fresh.Phase() == freshness.Starting && turnOf(set).holder != nil
}

// awaitsContent reports whether this node is a host that started with an empty or restored store,
// and has yet to fetch the content.
func (s *space) awaitsContent() bool { return s.host && s.fresh.Phase() <= freshness.Rebuilding }
