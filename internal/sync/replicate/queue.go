package replicate

import (
	"slices"

	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// sendQueue is what a channel has ready to send, in one lane for each priority.
type sendQueue struct {
	// begun are the versions whose first piece has been sent, and not yet their last.
	begun   []item.ID
	channel *channel
	lanes   [laneCount][]*outgoing
	// laden is set while it has a front, and so waits for a turn.
	laden bool
	front front
	flow  uplink.Flow
	// owesAsked is set after a late live write's turn: what was asked for has the next, since the others may build on it and need never end. passing is set while it may go ahead.
	owesAsked, passing bool
}

// resend pushes a recent write of this node's to one more peer.
func (q *sendQueue) resend(e *history.Entry) {
	q.add(liveLane, &outgoing{entry: e, flags: protocol.Live | protocol.WantReceipt})
}

func (q *sendQueue) liveBytes() (bytes int) {
	for _, queue := range q.lanes[liveLane:storedLane] {
		for _, o := range queue {
			bytes += o.size()
		}
	}
	if c := q.channel; !c.follower.marked() {
		bytes += c.space.feed.Behind(c.follower.cursor)
	}
	return bytes
}

// push queues an item that nobody asked for. A reader that falls too far behind
// loses its queue, and finds what it missed by comparing.
func (q *sendQueue) push(e *history.Entry, m *protocol.Item) {
	c := q.channel
	lane, limit := storedLane, maxQueuedLive
	o := &outgoing{entry: e, flags: m.Flags, pushed: true, listable: true}
	switch {
	case o.ofKeys() && c.feed.isReader(): // However they came here, the next live write may need them.
		lane = liveLane
	case o.fansOut() && len(q.lanes[liveLane]) < maxQueuedLive/2 && q.length(liveLane) < maxQueuedLive: // Other writers wait for these, so they pass any backlog.
		lane = liveLane
	case m.Flags&protocol.Bulk != 0:
		lane, limit = bulkLane, maxQueuedBulk
	case m.Flags&protocol.Live != 0:
		lane = liveLane
	}
	if q.length(lane) >= limit {
		q.giveUp()
		return
	}
	if lane != liveLane && c.leavesToRelay(o) || m.Flags&protocol.Repair != 0 && c.mayList(o) && (q.length(lane) > 0 || q.uplinkFull()) {
		c.list(o)
	} else if c.link.writer.heldBytes+sizeOf(m) <= maxHeldBytes {
		o.message, o.held = m, sizeOf(m)
	}
	q.add(lane, o)
}

// giveUp forgets all that was to be pushed, and has a comparison find it.
func (q *sendQueue) giveUp() {
	c := q.channel
	q.dropPushes()
	if c.mode != protocol.Full {
		return
	}
	c.lag.withhold()
	for _, set := range c.space.Sets[:len(c.compare.sets)] {
		c.compare.restart(set)
	}
}

func (q *sendQueue) uplinkFull() bool { return q.channel.link.n.uplink.Full() }

// onWant queues items that were asked for by ID. The gate decides about each, so
// one that is forbidden gets the same silence as one that does not exist.
func (q *sendQueue) onWant(m *protocol.Want) {
	c := q.channel
	s := c.space
	list := slices.DeleteFunc(c.remnants.orHeld(m.IDs), func(e *history.Entry) bool { return !s.holds(c.link.peer, e.Scope) })
	size := 0
	for _, e := range list {
		size += int(e.Size)
	}
	lane, flags, limit := storedLane, protocol.ItemFlags(0), maxQueuedLive
	if size > item.MaxPayload {
		lane, flags, limit = bulkLane, protocol.Bulk, maxQueuedBulk
	}
	if len(q.lanes[lane]) < limit {
		var moved []*history.Entry
		if lane == storedLane {
			list, moved = c.backlog.expedite(s.swarm.answer(c, list))
		}
		slices.SortFunc(list, history.BySeq)
		// A host that needs relays is asked by a crowd, however little each reader lacks.
		before, full := len(q.lanes[lane]), q.uplinkFull() && (size > batchBytes || len(s.steering.relays) > 0)
		q.addStored(lane, list, flags)
		for _, o := range q.lanes[lane][before:] {
			// What waits for it may not need its blobs, and a full uplink has room only for the listing.
			if o.listable = m.MayBeBare; c.mayList(o) && (full || slices.Contains(moved, o.entry)) || c.leavesToRelay(o) {
				c.list(o)
			}
		}
	}
}

// addStored queues items from disk, but for those that are already under way. A new write does not wait for the blobs of other repairs.
func (q *sendQueue) addStored(lane laneID, list []*history.Entry, flags protocol.ItemFlags) {
	if len(list) == 0 {
		return
	}
	n, queued := q.channel.link.n, q.channel.backlog.underWay(lane, list)
	listed := flags&protocol.Repair != 0 && q.uplinkFull() && slices.ContainsFunc(list, func(e *history.Entry) bool { return n.recent.Has(n.now, e.ID) })
	for _, e := range list {
		if queued[e] {
			continue
		}
		queued[e] = true
		q.channel.space.lackedBy(q.channel, e)
		o := &outgoing{entry: e, flags: flags, remnant: e.Erased, listable: listed}
		if e.Kind == item.Version && (!e.Saved() || workOf(e.Scope).handOver != nil) {
			// It is news to everyone, and someone is waiting to hear that it is safe.
			o.flags = flags&^protocol.Repair | protocol.WantReceipt
			q.channel.keys.sendUnsavedNotes()
		} else if q.channel.mayList(o) {
			q.channel.list(o)
		}
		q.add(lane, o)
	}
}

// add queues an item.
func (q *sendQueue) add(lane laneID, o *outgoing) {
	c := q.channel
	n := c.link.n
	if c.theirs&protocol.NoRoom != 0 && !o.goesToFull(c) {
		c.lag.withhold()
		return
	}
	if c.closed {
		return
	}
	if o.pushed && c.backlog.listsOnly(o.entry, o.flags) {
		c.lag.leaveToComparison(o.entry.Set())
		return
	}
	if lane == liveLane && o.listable && c.feed.spared() {
		if o.unfinished() {
			return
		}
		c.feed.leaveBlobs(o)
	}
	if o.leaveOutCopies(); lane == liveLane && (!o.small() || c.pushBack.mayBeHeld(o) || slices.ContainsFunc(q.lanes[largeLane], o.follows)) {
		lane = largeLane
	}
	o.flags, o.message = n.recent.Mark(n.now, o.id(), o.flags, o.message)
	if o.lane = lane; !o.isItem() { // What comes from the feed keeps its age.
		n.queuedItems++
		o.queuedAt, o.serial = n.now, n.queuedItems
	}
	c.link.writer.heldBytes += o.held
	at := len(q.lanes[lane])
	if lane == liveLane && o.ofKeys() && c.feed.isReader() {
		at = q.placeForKeys()
	} else if lane == liveLane && !o.fansOut() {
		at = q.placeForWrite()
	}
	if at < len(q.lanes[lane]) {
		o.queuedAt = q.lanes[lane][at].queuedAt // The lane's age is read off its head.
	}
	q.lanes[lane] = slices.Insert(q.lanes[lane], at, o)
	c.wake()
}

// placeForKeys returns where an epoch or an envelope goes in the live lane: ahead of all else that has yet to begin.
// A cut passes every queue, and each reader who wrote before its new key came would make one more for everybody.
func (q *sendQueue) placeForKeys() int {
	for i, o := range q.lanes[liveLane] {
		if !o.ofKeys() && q.channel.link.writer.offsetOf(liveLane, o) == 0 {
			return i
		}
	}
	return len(q.lanes[liveLane])
}

// placeForWrite returns where anything else goes in the live lane: last, but ahead of a wide scope's envelopes, which would hold up its save.
func (q *sendQueue) placeForWrite() int {
	lane := q.lanes[liveLane]
	at := len(lane)
	for at > 0 && lane[at-1].fansOut() && !q.channel.feed.isReader() && q.channel.link.writer.offsetOf(liveLane, lane[at-1]) == 0 {
		at--
	}
	return at
}

// fansOut reports whether this is one of many envelopes that are being made at once.
func (o *outgoing) fansOut() bool {
	return o.flags == protocol.Bulk && o.entry != nil && o.entry.Kind == item.Envelope
}

// length counts what is queued in a lane.
func (q *sendQueue) length(lane laneID) int {
	if lane == liveLane {
		return len(q.lanes[liveLane]) + len(q.lanes[largeLane])
	}
	return len(q.lanes[lane])
}

func (q *sendQueue) clear(lane laneID) {
	c := q.channel
	for _, o := range q.lanes[lane] {
		c.link.writer.heldBytes -= o.held
	}
	q.lanes[lane] = nil
	if lane != controlLane && c.link.writer.unfinished[lane-liveLane].channel == c {
		c.link.writer.unfinished[lane-liveLane] = unfinished{}
	}
	q.setLaden(false)
}

// dropPushes forgets the queued items that nobody asked for.
func (q *sendQueue) dropPushes() {
	q.channel.follower.stop()
	q.drop(func(o *outgoing) bool { return o.pushed })
}

// drop forgets some queued messages, and reports whether there were any.
func (q *sendQueue) drop(unwanted func(*outgoing) bool) (some bool) {
	c := q.channel
	for lane := range q.lanes {
		q.lanes[lane] = slices.DeleteFunc(q.lanes[lane], func(o *outgoing) bool {
			if !unwanted(o) {
				return false
			}
			some, c.link.writer.heldBytes = true, c.link.writer.heldBytes-o.held
			return true
		})
	}
	if some {
		c.wake() // Its front may be gone.
	}
	return some
}

// dropPieces forgets what is left to send of a version that goes in pieces.
func (q *sendQueue) dropPieces(id item.ID) {
	if q.length(liveLane) == 0 {
		return
	}
	q.drop(func(o *outgoing) bool {
		p, ok := o.message.(*protocol.Piece)
		return ok && p.ID == id
	})
}
