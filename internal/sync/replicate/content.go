package replicate

import (
	"slices"

	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// Items, and long runs of records, take turns: package uplink says which is next, and how
// much of it may go. This file finds what each channel would send, and sends it.

const (
	// itemFraming is more than a frame adds to an item, so that an item that fits a turn is not divided.
	itemFraming = 64
	// usualRecordBytes is a guess at a record's size, which the write then corrects.
	usualRecordBytes = 320
	// markedWriteBytes is the size from which an author follows its write with a Ping.
	markedWriteBytes = 8 << 10
	// slowUplinkBytesPerSecond is the least that an uplink is assumed to carry until it has echoed: 1 Mbit/s.
	slowUplinkBytesPerSecond = 1e6 / 8
)

// front is what a channel would send in its next turn: the item at the head of a lane, or with none records.
type front struct {
	item *outgoing
	lane laneID
}

// unfinished is an item of which the first parts have been written. A link has one for each lane.
type unfinished struct {
	channel *channel
	item    *outgoing
	offset  int
}

// flown is an item that has been written, and has arrived once so many bytes have.
type flown struct {
	entry  *entry
	offset uint64
}

// load is an item to read from disk for a queued message.
type load struct {
	slot *outgoing
	at   location
}

// Uplink returns how busy this node's uplink is.
func (n *Node) Uplink() uplink.Load {
	n.lock()
	defer n.unlock()
	return n.uplink.Load(n.now)
}

// advance offers the small messages that no item is ahead of, and finds the channel's front. Lanes keep
// their order, so a question about an item follows it, and so does the end of a comparison that missed it.
func (c *channel) advance() {
	var first front
	c.feedBulk()
	for lane := controlLane; lane < laneCount && first.item == nil; lane++ {
		first = front{c.head(lane), lane}
	}
	if first.item == nil {
		c.feedBulk() // What it held may all have gone just now.
	}
	if c.owesManyRecords() {
		first = front{}
	}
	c.front = first
	c.setLaden(!c.closed && (first.item != nil || c.owesManyRecords()))
}

func (c *channel) setLaden(laden bool) {
	if l := c.link; laden && !c.laden {
		l.laden = append(l.laden, c)
	} else if !laden && c.laden {
		l.laden = remove(l.laden, c)
	}
	c.laden = laden
}

// head offers a lane's small messages in order, and returns the item that follows them if the gate would let it go.
func (c *channel) head(lane laneID) *outgoing {
	l := c.link
	if len(c.lanes[lane]) == 0 || lane != controlLane && !c.takesContent() {
		return nil
	}
	view := c.view()
	for len(c.lanes[lane]) > 0 {
		o, verdict := c.lanes[lane][0], gate.Drop
		switch {
		case lane == largeLane && c.holds(o):
			return nil
		case o.isItem():
			verdict = c.foresee(view, o)
		case l.port.Pending() >= 2*batchBytes:
			c.markReady()
			return o
		case l.port.Offer(c.number, o.message) == gate.Wait:
			return nil
		}
		switch verdict {
		case gate.Wait:
			return nil
		case gate.Send:
			return o
		case gate.Drop:
			c.pop(lane)
		}
	}
	return nil
}

// foresee returns what the gate would say about a queued item.
func (c *channel) foresee(view gate.View, o *outgoing) gate.Verdict {
	switch {
	case o.message != nil:
		return gate.Decide(c.link.peer, view, o.message)
	case o.gone():
		return gate.Drop
	}
	return view.Foresee(c.link.peer, o.entry.scope.id, o.flags&protocol.Live != 0)
}

func (c *channel) pop(lane laneID) {
	queue := c.lanes[lane]
	c.link.heldBytes -= queue[0].held
	if queue[0], c.lanes[lane] = nil, queue[1:]; len(queue) == 1 {
		c.lanes[lane] = nil
	}
}

// owesManyRecords reports whether the records that could go now are more than one frame holds.
func (c *channel) owesManyRecords() bool {
	f := &c.records
	if !f.heard || c.strange || c.space == nil || c.space.graph == nil {
		return false
	}
	owed := len(f.backlog)
	if len(f.missing) == 0 {
		owed += c.space.recordCount() - f.next
	}
	return owed > recordsPerFrame && !c.leftToHosts() && !c.space.awaitsRun()
}

// request describes the channel's front, but for its size.
func (c *channel) request() uplink.Request {
	r, o := uplink.Request{Class: uplink.Large, Flow: &c.flow}, c.front.item
	switch {
	case o == nil:
	case c.front.lane == bulkLane:
		r.Class = uplink.CatchUp
	case c.front.lane == liveLane:
		r.Class, r.Serial = c.classOfSmall(o), o.serial
	case c.front.lane == largeLane: // A small write may be waiting behind it.
		if i := slices.IndexFunc(c.lanes[largeLane][:min(len(c.lanes[largeLane]), 4)], (*outgoing).small); i >= 0 {
			o = c.lanes[largeLane][i]
			r.Class, r.Serial = c.classOfSmall(o), o.serial
		}
	}
	return r
}

// classOfSmall returns the class of a small live write. While some of a space's have waited too long for
// the uplink, all count as late, or a reader of it who had kept up would go on holding up other spaces.
func (c *channel) classOfSmall(o *outgoing) uplink.Class {
	s, now := c.space, c.link.n.now
	class := uplink.OfSmallWrite(c.forwards(), now.Sub(o.queuedAt))
	if class == uplink.Late && c.link.path.Waiting() {
		s.lateAt = now
	}
	if now.Sub(s.lateAt) < lateLasts {
		return uplink.Late
	}
	return class
}

// blocked reports whether another channel has yet to finish an item in the lane of this one's front.
func (c *channel) blocked() bool {
	if c.front.item == nil || c.front.lane == controlLane {
		return false
	}
	u := c.link.unfinished[c.front.lane-liveLane]
	other := u.channel
	return other != nil && other != c && other.laden && len(other.lanes[c.front.lane]) > 0 && other.lanes[c.front.lane][0] == u.item
}

// mostUrgent returns the channel that should have the link's next turn.
func (l *Link) mostUrgent() (best *channel, request uplink.Request) {
	for _, c := range l.laden {
		if r := c.request(); (best == nil || l.queue.Before(r, request)) && !c.blocked() {
			best, request = c, r
		}
	}
	return best, request
}

// turnResult is what came of trying to take a turn.
type turnResult uint8

const (
	// mustWait means that the link is woken when it can go on, or that it has nothing to send.
	mustWait turnResult = iota
	// lookAgain means that nothing was written, but that something may be at once.
	lookAgain
	written
)

// takeTurn offers the most urgent content, as far as the path and the uplink have room.
func (l *Link) takeTurn(w *write) turnResult {
	n := l.n
	c, r := l.mostUrgent()
	if c == nil {
		n.uplink.Leave(&l.path)
		return mustWait
	}
	was := c.front
	if c.advance(); c.front != was || !c.laden || was.item != nil && !was.item.isItem() {
		return lookAgain
	}
	most := l.room(r.Class, was.item)
	if most == 0 {
		n.uplink.Leave(&l.path)
		return mustWait
	}
	var items []*outgoing
	if r.Bytes = recordsPerFrame * usualRecordBytes; was.item != nil {
		if items, r.Bytes = c.fit(was.lane, most); was.item.message == nil {
			w.loads = append(w.loads, loadsFor(items)...)
			n.uplink.Leave(&l.path)
			return lookAgain
		}
	}
	shared := r
	if shared.Flow = &c.space.flow; l.paced() && !n.uplink.Ask(n.now, &l.path, shared) {
		return mustWait
	}
	l.queue.Serve(r)
	w.class = max(w.class, r.Class)
	if was.item == nil {
		c.markReady() // What follows the last of them is urgent.
		c.sendRecords()
	}
	for _, o := range items {
		if o.message == nil || !c.offerItem(w, was.lane, most) {
			break
		}
	}
	c.setLaden(false) // It goes to the back.
	c.advance()
	return written
}

// paced reports whether the other end is a peer that echoes marks, and takes items in parts.
func (l *Link) paced() bool { return l.port.Divides() && (l.dialed || len(l.channels) > 0) }

// room returns how many bytes a turn may take now.
func (l *Link) room(class uplink.Class, first *outgoing) int {
	if !l.paced() {
		return batchBytes
	}
	most := min(l.path.Room(l.n.now, class), l.n.uplink.Turn(&l.path, class))
	if first != nil && first.awaitsReceipt() && !l.n.uplink.Swift() { // The echoes tell a slow upload from a dead host.
		most = min(most, l.path.Part())
	}
	return most
}

// fit returns the items at the head of a lane that make up a turn, and their bytes. Only the first may be divided.
func (c *channel) fit(lane laneID, most int) (items []*outgoing, bytes int) {
	queue := c.lanes[lane]
	bytes = queue[0].size() - c.link.offsetOf(lane, queue[0])
	count := 1
	for ; count < len(queue) && queue[count].isItem() && !c.mayBeHeld(queue[count]) && bytes+queue[count].size() <= most; count++ {
		bytes += queue[count].size()
	}
	return slices.Clone(queue[:count]), min(bytes, most)
}

func (l *Link) offsetOf(lane laneID, o *outgoing) int {
	if u := l.unfinished[lane-liveLane]; u.item == o {
		return u.offset
	}
	return 0
}

func loadsFor(items []*outgoing) (loads []load) {
	for _, o := range items {
		if o.message == nil && !o.gone() {
			loads = append(loads, load{o, o.location()})
		}
	}
	return loads
}

// offerItem offers the next part of the item at the head of a lane, and reports whether that finished it.
func (c *channel) offerItem(w *write, lane laneID, most int) bool {
	l, o, slot := c.link, c.lanes[lane][0], int(lane-liveLane)
	next, verdict := l.port.OfferPart(c.number, o.message, slot, l.offsetOf(lane, o), most+itemFraming)
	if verdict != gate.Send {
		return false
	}
	// A Ping behind the last part shows whether a request for the item has crossed it.
	w.mark = w.mark || o.awaitsReceipt() && o.size() >= markedWriteBytes || next == 0 && lane != liveLane && (len(c.lanes[lane]) == 1 || !o.small())
	if next > 0 {
		l.unfinished[slot] = unfinished{c, o, next}
		return false
	}
	if l.unfinished[slot].item == o {
		l.unfinished[slot] = unfinished{}
	}
	if m, ok := o.message.(*protocol.Item); ok {
		if l.n.stats.ItemsSent++; !o.withoutBlobs() {
			l.n.stats.BlobsSent += uint64(len(m.Item.Blobs))
		}
	}
	if o.entry != nil && !o.withoutBlobs() {
		w.items = append(w.items, o.entry)
	}
	c.noteRelease(o)
	c.pop(lane)
	return true
}

// carries reports whether a live write is on its way to the other end, or only waits for its turn.
func (c *channel) carries(e *entry) bool {
	isIt := func(o *outgoing) bool { return o.entry == e }
	return slices.ContainsFunc(c.link.flying, func(f flown) bool { return f.entry == e }) ||
		(c.laden || c.pushedBack()) && (slices.ContainsFunc(c.lanes[liveLane], isIt) || slices.ContainsFunc(c.lanes[largeLane], isIt))
}

// land forgets the items that have arrived.
func (l *Link) land() {
	for len(l.flying) > 0 && l.flying[0].offset <= l.path.Arrived() {
		e := l.flying[0].entry
		e.scope.s.outbox.arrived(e)
		l.flying[0], l.flying = flown{}, l.flying[1:]
	}
	if len(l.flying) == 0 {
		l.flying = nil
	}
}
