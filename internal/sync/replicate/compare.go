package replicate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// shelfView is where one shelf stands on one channel.
type shelfView struct {
	// shared is set if both ends may hold the shelf.
	shared bool
	// settled is set once it has been compared, and nothing is known to have been missed since.
	settled bool
	// digested is set once the observer has heard of all that the comparison brought.
	digested bool
	// doubted is set once something may have been missed, which a matching summary does not rule out.
	doubted bool
	// named is set once the latest items have been named to a device that cannot compare.
	named bool
	// probed is set from this node's start of a comparison until the first answer.
	probed bool
	// outdated is set if the comparison under way began too early to settle it.
	outdated bool
	// due is when to compare it next, and until when to give up on the comparison under way.
	due, until time.Time
	// lacks collects what the other end turns out to lack, to be sent in order at the end.
	lacks shortfall
}

// restartCompare follows anything that may have made the other end miss items.
// Both ends usually notice, and the one that opened the channel goes first.
func (c *channel) restartCompare(sh *shelf) {
	v := &c.views[sh.slot]
	v.settled, v.digested, v.doubted = false, false, true
	if v.shared && c.mode == protocol.Full && c.matters() {
		c.space.fresh.Expect(c.link.n.now)
		c.space.restep()
	}
	if c.opener {
		c.compareLater(sh, 0)
	} else {
		c.compareLater(sh, compareYield)
	}
}

// compareAfresh sets aside what has been compared so far, and what is being compared.
func (c *channel) compareAfresh() {
	for _, sh := range c.space.shelves[:len(c.views)] {
		c.restartCompare(sh)
		v := &c.views[sh.slot]
		v.outdated = !v.until.IsZero()
	}
}

// retryComparisons starts again those that the other end was not ready for.
func (c *channel) retryComparisons() {
	for i := range c.views {
		if v := &c.views[i]; v.probed {
			v.until = c.space.wakeIn(0)
		}
	}
}

func (c *channel) compareLater(sh *shelf, in time.Duration) {
	if c = c.supplier(); c.shares(sh) && c.mode == protocol.Full && !c.closed {
		v := &c.views[sh.slot]
		v.due = earlier(v.due, c.space.wakeIn(in))
	}
}

// changed books a routine comparison. Pushes should have kept the two ends equal; this proves it.
func (c *channel) changed(sh *shelf) {
	if c.opener && c.shares(sh) && c.views[sh.slot].due.IsZero() {
		c.compareLater(sh, compareEvery+time.Duration(c.link.n.jitter.Int64N(int64(compareEvery))))
	}
}

// compareAll books a comparison with everyone, of one shelf or with nil of all.
func (s *space) compareAll(only *shelf, in time.Duration) {
	for _, c := range s.channels {
		for _, sh := range s.shelves {
			if only == nil || sh == only {
				c.compareLater(sh, in)
			}
		}
	}
}

func (s *space) compareHosts() {
	for _, c := range s.channels {
		for _, sh := range s.shelves {
			if c.host {
				c.compareLater(sh, compareSoon)
			}
		}
	}
}

func (c *channel) comparing() bool {
	return slices.ContainsFunc(c.views, func(v shelfView) bool { return !v.until.IsZero() })
}

// progressed keeps comparisons alive while items are arriving. One that has had no answer may
// never get one, so only bulk counts for it: live writes need never stop.
func (c *channel) progressed(flags protocol.ItemFlags) {
	for i := range c.views {
		if v := &c.views[i]; !v.until.IsZero() && (!v.probed || flags&protocol.Bulk != 0) {
			v.until = c.link.n.now.Add(compareTimeout)
		}
	}
}

// inSync reports whether the two ends hold the same, but for what is on its way.
func (c *channel) inSync() bool {
	return c.mode == protocol.Full && c.answered() && c.link.well() && c.settled()
}

// settled reports whether the two ends share something, and have compared all of it.
func (c *channel) settled() bool {
	return slices.ContainsFunc(c.views, func(v shelfView) bool { return v.shared }) &&
		!slices.ContainsFunc(c.views, func(v shelfView) bool { return v.shared && !v.settled })
}

// noteSync follows the end of a comparison. What it brought counts once the observer has heard of it.
func (c *channel) noteSync() {
	if c.mode != protocol.Full || !c.settled() {
		return
	}
	s := c.space
	c.lastSync = s.n.now
	if c.theirs&protocol.NoRoom == 0 {
		c.setLag(lagWithheld, false)
	}
	c.undigested++
	s.n.emit(Event{Kind: InSync, Space: s.id, Device: c.link.peer, handled: func() {
		if c.undigested--; c.undigested > 0 || !c.settled() {
			return
		}
		for i := range c.views {
			c.views[i].digested = c.views[i].settled
		}
		if c.matters() {
			s.step()
		}
	}})
}

// compares reports whether the other end would answer a comparison.
func (c *channel) compares() bool { return c.theirs&protocol.Ready != 0 || c.host && c.space.host }

func (c *channel) tickCompare() {
	s := c.space
	for i := range c.views {
		v, sh := &c.views[i], s.shelves[i]
		if s.due(v.until) {
			v.until, v.lacks, v.probed = time.Time{}, shortfall{}, false
			c.compareLater(sh, 0)
		}
		switch {
		case !v.until.IsZero() || !s.due(v.due):
		case !v.shared || c.mode != protocol.Full:
			v.due = time.Time{}
		case !v.named && !v.settled && !c.host && !c.compares() && c.view().Content(c.link.peer, sh.Scope) == gate.Send:
			v.named = true
			c.nameLatest(sh.scope)
			s.wakeIn(retryEvery)
		case c.view().Content(c.link.peer, sh.Scope) != gate.Send || !c.compares() || c.theirs&protocol.NoRoom != 0 && v.settled && c.lag&lagWithheld != 0,
			v.settled && c.owesBulk(), !c.mayCompare(sh):
			s.wakeIn(c.pollDelay())
		default:
			v.due, v.until, v.probed = time.Time{}, s.wakeIn(compareTimeout), true
			c.send(storedLane, &protocol.Compare{Shelf: sh.Shelf, Data: sh.set.Probe()})
			if !v.settled && !sh.Envelopes {
				c.awaitAnswer()
				c.offerOwnEnvelopes(sh.scope)
			}
		}
	}
}

// nameLatest hints at a scope's latest items. A device with no lease may receive, but may not
// send the digests of a comparison. It asks for the ones that it lacks, and for what those need.
func (c *channel) nameLatest(sc *scope) {
	var list []item.ID
	for _, e := range slices.Backward(sc.entries) {
		if len(list) >= confirmsPerRound {
			break
		}
		if e.kind != item.Envelope && !e.bare() {
			list = append(list, e.id)
		}
		list = append(list, ids(c.space.envelopes[address{e, c.link.peer}])...)
	}
	for batch := range slices.Chunk(list, protocol.MaxIDs) {
		c.send(storedLane, &protocol.Hint{Scope: sc.id, IDs: batch})
	}
}

// pollDelay is how long a comparison that cannot start waits before it looks again.
func (c *channel) pollDelay() time.Duration {
	if c.answered() && !c.recordsSent() && !c.leftToHosts() && c.link.well() {
		return 5 * time.Millisecond // Records are on their way out, and nothing announces the last.
	}
	return retryEvery
}

func (c *channel) shelf(name protocol.Shelf) *shelf {
	sc := c.space.byScope[name.Scope]
	if !c.accepts(sc) {
		return nil
	}
	sh := sc.main
	if name.Envelopes {
		sh = sc.sealed
	}
	if !c.shares(sh) {
		return nil
	}
	return sh
}

func (c *channel) onCompare(m *protocol.Compare) error {
	sh := c.shelf(m.Shelf)
	if sh == nil || !c.view().Summarises(c.link.peer) { // It starts again when it hears that this node is ready.
		return nil
	}
	if digest.IsProbe(m.Data) && c.passesOver(sh) {
		c.compareLater(sh, 0) // The one under way may have been answered before the other end had news.
		return nil
	}
	reply, lacks, err := sh.set.BoundedStep(m.Data, maxSorted)
	if err != nil {
		return err
	}
	s, v := c.space, &c.views[sh.slot]
	if digest.IsProbe(m.Data) {
		v.due = time.Time{}
	}
	v.until, v.probed = s.wakeIn(compareTimeout), false
	if !v.lacks.add(s, lacks) {
		return errOverBudget
	}
	if reply == nil {
		c.concede(sh, true)
		return nil
	}
	c.send(storedLane, &protocol.Compare{Shelf: m.Shelf, Data: reply})
	return nil
}

func (c *channel) onCompared(m *protocol.Compared) {
	sh := c.shelf(m.Shelf)
	if sh == nil {
		return
	}
	if m.Ask {
		c.concede(sh, false)
	}
	s, v := c.space, &c.views[sh.slot]
	v.until, v.probed = time.Time{}, false
	s.wakeAt(v.due)
	sh.turn.end(c)
	if v.outdated {
		v.outdated = false
		c.restartCompare(sh)
		return
	}
	if v.settled {
		c.lastSync = s.n.now
		return
	}
	v.settled = true
	if s.n.disk.unsynced > 0 {
		s.n.syncWithin(unhurried, s.n.disk.last)
	}
	c.noteSync()
}

func bySeq(a, b *entry) int { return cmp.Compare(a.seq, b.seq) }

// forCatchUp puts keys and notes first, then documents from the most recently
// changed, and vouches last. Nothing comes before an item that it needs.
func forCatchUp(a, b *entry) int {
	return cmp.Or(cmp.Compare(b.urgency(), a.urgency()), bySeq(a, b))
}

func (e *entry) urgency() uint64 {
	switch {
	case e.kind == item.Vouch:
		return 0
	case e.doc == nil:
		return math.MaxUint64
	case len(e.doc.versions) == 0:
		return 1
	}
	return 1 + e.doc.versions[len(e.doc.versions)-1].seq
}
