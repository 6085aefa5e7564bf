package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// spread passes a newly held item on. A host pushes what a device gave it to
// everyone, and what another host gave it to its own devices. A device pushes to
// everyone that it reconciles with. Those with another way to get it are only told of it.
func (s *space) spread(e *entry, m *protocol.Item, from *channel) {
	flags := m.Flags &^ (protocol.WantReceipt | protocol.Copy)
	fed := from != nil && from.fromCarrier()
	if fed {
		s.routes.fedAt = s.n.now
	}
	onHosts := from != nil && (from.host || fed || m.Flags&protocol.Copy != 0) // They have it another way.
	copies := from == nil && s.worthCopies(m)
	if from == nil && (e.kind == item.Version || e.kind == item.Note && len(s.graph.Hosts()) == 0) {
		flags |= protocol.WantReceipt
	}
	relayed := &protocol.Item{Flags: flags, Item: m.Item, Payload: m.Payload}
	feeds := s.host && goesByFeed(m)
	if feeds {
		s.noteLive(m)
	}
	for _, c := range s.channels {
		addressed := e.kind == item.Envelope && (c.host || c.link.peer == m.Item.To) && c.shares(e.scope.main)
		if !addressed && !c.shares(e.shelf()) && (!feeds || !c.opener || !c.takesFeed()) {
			continue
		}
		c.changed(e.shelf())
		switch {
		case copies && c.mode != protocol.Full && c.host && c.usable():
			c.push(e, &protocol.Item{Flags: protocol.Live | protocol.Copy, Item: m.Item, Payload: m.Payload})
		case from != nil && c.link.peer == from.link.peer, c.mode == protocol.Quiet, fed && c.host:
		case c.takesFeed() && e.kind == item.Version && flags&protocol.Bulk == 0: // It may have had to ask for it.
			if c.link.peer != m.Item.Author {
				c.push(e, relayed)
			}
		case feeds && c.isReader() && c.feeding.using != nobody && len(c.hints) < protocol.MaxIDs:
			c.hint(e, flags, false)
		case c.mode != protocol.Full:
			if !c.opener {
				c.hint(e, flags, !onHosts)
			}
		case flags&protocol.Repair != 0 && (c.host || !addressed):
			c.leaveToComparison(e.shelf())
		case onHosts && c.host:
			c.hint(e, flags, false)
		default:
			c.push(e, relayed)
		}
	}
}

// push queues an item that nobody asked for. A reader that falls too far behind
// loses its queue, and finds what it missed by comparing.
func (c *channel) push(e *entry, m *protocol.Item) {
	lane, limit := storedLane, maxQueuedLive
	if m.Flags&protocol.Bulk != 0 {
		lane, limit = bulkLane, maxQueuedBulk
	} else if m.Flags&protocol.Live != 0 {
		lane = liveLane
	}
	if c.backlog(lane) >= limit {
		c.dropPushes()
		c.withhold()
		for _, sh := range c.space.shelves[:len(c.views)] {
			c.restartCompare(sh)
		}
		return
	}
	if goesByFeed(m) {
		c.space.countCopy(m)
	}
	o := &outgoing{entry: e, flags: m.Flags, pushed: true}
	if c.link.heldBytes+sizeOf(m) <= maxHeldBytes {
		o.message, o.held = m, sizeOf(m)
	}
	c.enqueue(lane, o)
}

// hint tells of an item shortly. Bulk may rightly be a long time coming, so of
// that it tells only that something is happening.
func (c *channel) hint(e *entry, flags protocol.ItemFlags, urgent bool) {
	switch {
	case e.kind == item.Envelope:
		return
	case flags&protocol.Bulk != 0:
		c.stirring = append(remove(c.stirring, e.scope), e.scope)
	default:
		c.hints = append(c.hints[max(0, len(c.hints)+1-protocol.MaxIDs):], e) // The newest lead to the rest.
	}
	c.hintsUrgent = c.hintsUrgent || urgent
	if c.hintsAt.IsZero() {
		c.hintsAt = c.link.n.now.Add(hintDelay).Truncate(flushGrid / 2)
		c.space.wakeAt(c.hintsAt)
	}
}

func (c *channel) tickHints() {
	if !c.space.due(c.hintsAt) {
		return
	}
	if len(c.lanes[storedLane]) >= maxQueuedLive {
		c.hintsAt = c.space.wakeIn(hintDelay)
		return
	}
	var hints batches[*scope, item.ID]
	due := c.hintsDue()
	for _, e := range c.hints[:due] {
		hints.add(e.scope, e.id)
	}
	wait := relayedHintDelay
	if c.hintsUrgent {
		wait = 0
	}
	for _, sc := range c.stirring {
		c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.id})
	}
	c.hints, c.stirring, c.hintsAt, c.hintsUrgent = append([]*entry(nil), c.hints[due:]...), nil, time.Time{}, false
	if len(c.hints) > 0 {
		c.hintsAt = c.space.wakeIn(hintDelay)
	}
	hints.each(func(sc *scope, ids []item.ID) { c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.id, IDs: ids}) })
}

// expectation is a hinted item that should arrive by its usual way.
type expectation struct {
	id   item.ID
	from *channel
	// by is the end of this wait, and hinted the start of the first.
	by, hinted time.Time
	// received is how much had come from its usual source when the wait began.
	received uint64
	// asked is when it was asked for, if it has been.
	asked time.Time
}

func (c *channel) expect(id item.ID, hinted time.Time) {
	s := c.space
	patience := hintPatience
	if s.liveSource() != s.routes.primary {
		patience = feedPatience
	}
	s.expected = append(s.expected, expectation{id, c, s.wakeIn(c.link.hedgeTime(patience)), hinted, s.fromLiveSource(), time.Time{}})
}

func (s *space) fromLiveSource() uint64 {
	if source := s.liveSource(); source != nil {
		return source.link.port.Received()
	}
	return 0
}

func (c *channel) onHint(m *protocol.Hint) {
	s := c.space
	sc := s.byScope[m.Scope]
	if sc == nil || !c.shares(sc.main) {
		return
	}
	if s.room.short() {
		sc.fresh.Refused = sc.fresh.Refused || len(s.entries(m.IDs)) < max(1, len(m.IDs))
		s.restep()
		return
	}
	if len(m.IDs) == 0 && s.host && !s.hearsAllHosts() { // The host that it should come from may be the one out of reach.
		c.compareLater(sc.main, compareSoon)
	}
	if primary := s.routes.primary; len(m.IDs) == 0 && primary != nil && primary.link.silent() {
		primary.link.suspect()
	}
	for _, id := range m.IDs {
		if s.items[id] == nil && len(s.expected) < maxExpected {
			c.expect(id, s.n.now)
		}
	}
}

func (s *space) hearsAllHosts() bool {
	heard := 1
	for _, c := range s.channels {
		if c.host && c.inSync() {
			heard++
		}
	}
	return heard >= len(s.graph.Hosts())
}

// tickExpected fetches hinted items that have not come, and doubts the host that should have sent them.
func (s *space) tickExpected() {
	var asks batches[*channel, item.ID]
	var hinted time.Time
	for len(s.expected) > 0 && s.due(s.expected[0].by) {
		x := s.expected[0]
		s.expected = s.expected[1:]
		switch {
		case s.items[x.id] != nil || s.parked.byID[x.id] != nil:
		case !x.asked.IsZero():
			s.keepExpecting(x)
		case s.liveSource() == s.routes.primary && s.fromLiveSource() >= x.received+streamingBytes && s.n.now.Sub(x.hinted) < queuedPatience, s.carrierIsBusy(x):
			x.from.expect(x.id, x.hinted) // It is probably queued behind all that.
		default:
			asks.add(x.from, x.id)
			x.asked = s.n.now
			s.keepExpecting(x)
			hinted = later(hinted, x.hinted)
		}
	}
	if len(s.expected) == 0 {
		s.expected = nil
	}
	asks.each(func(c *channel, ids []item.ID) {
		c.want(ids)
		c.link.ping(routinePingWait) // It may be no quicker.
	})
	if primary := s.routes.primary; len(asks.keys) > 0 && primary != nil {
		primary.link.suspect()
		s.doubtCarrier(hinted)
	}
}

// keepExpecting remembers an item that has been asked for, until its sender would have said that it lags.
func (s *space) keepExpecting(x expectation) {
	if s.n.now.Sub(x.asked) < freshness.LagAfter+2*tickEvery {
		x.by = s.wakeIn(hintPatience)
		s.expected = append(s.expected, x)
	}
}

func (c *channel) want(ids []item.ID) { c.send(controlLane, &protocol.Want{IDs: ids}) }

// onWant queues items that were asked for by ID. The gate decides about each, so
// one that is forbidden gets the same silence as one that does not exist.
func (c *channel) onWant(m *protocol.Want) {
	s := c.space
	list := slices.DeleteFunc(s.entries(m.IDs), func(e *entry) bool { return !s.holds(c.link.peer, e.scope) })
	size := 0
	for _, e := range list {
		size += int(e.size)
	}
	lane, flags, limit := storedLane, protocol.ItemFlags(0), maxQueuedLive
	if size > item.MaxPayload {
		lane, flags, limit = bulkLane, protocol.Bulk, maxQueuedBulk
	}
	if len(c.lanes[lane]) < limit {
		if lane == storedLane {
			list = c.expedite(list)
		}
		slices.SortFunc(list, bySeq)
		c.queueStored(lane, list, flags)
	}
}

// queueStored queues items from disk, but for those that are already under way.
func (c *channel) queueStored(lane laneID, list []*entry, flags protocol.ItemFlags) {
	if len(list) == 0 {
		return
	}
	queued := c.underWay(lane, list)
	for _, e := range list {
		if queued[e] {
			continue
		}
		queued[e] = true
		o := &outgoing{entry: e, flags: flags}
		if e.kind == item.Version && (!e.saved || e.scope.handOver != nil) {
			// It is news to everyone, and someone is waiting to hear that it is safe.
			o.flags = flags&^protocol.Repair | protocol.WantReceipt
		}
		c.enqueue(lane, o)
	}
}
