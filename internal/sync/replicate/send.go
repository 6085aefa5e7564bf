package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// laneID is a priority. Records go before any lane.
type laneID uint8

const (
	// controlLane has what the gate never makes wait: receipts and wants.
	controlLane laneID = iota
	// liveLane has new writes. The large ones move to largeLane, so that small ones can pass them.
	liveLane
	largeLane
	// storedLane has comparisons, hints and items that were asked for.
	storedLane
	// bulkLane has catch-up and imports.
	bulkLane
	laneCount
)

// outgoing is a queued message. For an item it may be only the entry, until its turn comes.
type outgoing struct {
	message protocol.Message
	entry   *entry
	flags   protocol.ItemFlags
	// pushed marks an item that nobody asked for.
	pushed bool
	// backfill marks an item that the other end has already, but for its blobs.
	backfill bool
	// held is the bytes counted against the link for keeping the message in memory.
	held int
	// queuedAt is when an item was queued, and serial its place among all that the node has queued.
	queuedAt time.Time
	serial   uint64
	lane     laneID
}

func (o *outgoing) isItem() bool { return o.serial != 0 }

func (o *outgoing) size() int {
	if m, ok := o.message.(*protocol.Item); ok {
		return sizeOf(m)
	} else if o.withoutBlobs() {
		return int(o.entry.rawSize)
	} else if o.entry != nil {
		return int(o.entry.size)
	}
	return o.held
}

func (o *outgoing) small() bool { return o.size() <= uplink.SmallWrite }

// awaitsReceipt reports whether this is a live write whose author is waiting.
func (o *outgoing) awaitsReceipt() bool {
	return o.flags&protocol.Live != 0 && o.flags&protocol.WantReceipt != 0
}

// follows reports whether an item may need an earlier one.
func (o *outgoing) follows(earlier *outgoing) bool {
	if o.entry != nil && earlier.entry != nil && o.entry.kind != item.Vouch {
		return o.entry.doc == earlier.entry.doc || earlier.entry.doc == nil
	}
	m, ok := o.message.(*protocol.Item)
	before, known := earlier.message.(*protocol.Item)
	return !ok || !known || m.Item.Resource == before.Item.Resource || slices.Contains(m.Item.Needs, before.Item.ID)
}

// sending is a channel's queues.
type sending struct {
	lanes    [laneCount][]*outgoing
	unqueued backlog
	// queued is set while the channel is among the link's ready ones, and laden while it has a front.
	queued, laden bool
	front         front
	flow          uplink.Flow
	// heldUntil is when the next version may go to a host that is overloaded.
	heldUntil time.Time
	// unsentSince is when the oldest item came that was left to a comparison, until that is over.
	unsentSince time.Time
}

// answer is the reply to a Fetch. It does not wait in a lane, since a delay would show that the blob exists.
type answer struct {
	channel *channel
	blob    *protocol.Blob
}

// wake makes the link look at the channel again.
func (c *channel) wake() {
	c.markReady()
	c.link.pumpNow.Ring()
}

func (c *channel) markReady() {
	if !c.queued && !c.closed {
		c.queued = true
		c.link.ready = append(c.link.ready, c)
	}
}

// send queues a small message.
func (c *channel) send(lane laneID, m protocol.Message) { c.sendWithin(0, lane, m) }

// sendWithin queues a small message that may wait for other traffic to go with.
func (c *channel) sendWithin(wait time.Duration, lane laneID, m protocol.Message) {
	if lane != bulkLane && len(c.lanes[lane]) >= maxControl {
		c.link.port.Close()
		return
	}
	if !c.closed {
		c.lanes[lane] = append(c.lanes[lane], &outgoing{message: m})
		c.wakeWithin(wait)
	}
}

func (c *channel) wakeWithin(wait time.Duration) {
	if wait == 0 {
		c.wake()
		return
	}
	c.markReady()
	c.link.sendSoon(wait)
}

// enqueue queues an item.
func (c *channel) enqueue(lane laneID, o *outgoing) {
	n := c.link.n
	if c.theirs&protocol.NoRoom != 0 && (o.entry == nil || !o.entry.kind.Essential()) {
		c.withhold()
		return
	}
	if c.closed {
		return
	}
	if o.pushed && c.listsOnly(o.entry, o.flags) {
		c.leaveToComparison(o.entry.shelf())
		return
	}
	if lane == liveLane && (!o.small() || c.mayBeHeld(o) || slices.ContainsFunc(c.lanes[largeLane], o.follows)) {
		lane = largeLane
	}
	n.queuedItems++
	o.queuedAt, o.serial, o.lane = n.now, n.queuedItems, lane
	c.link.heldBytes += o.held
	c.lanes[lane] = append(c.lanes[lane], o)
	c.wake()
}

// backlog counts what is queued in a lane.
func (c *channel) backlog(lane laneID) int {
	if lane == liveLane {
		return len(c.lanes[liveLane]) + len(c.lanes[largeLane])
	}
	return len(c.lanes[lane])
}

func (c *channel) clear(lane laneID) {
	for _, o := range c.lanes[lane] {
		c.link.heldBytes -= o.held
	}
	c.lanes[lane] = nil
	if lane != controlLane && c.link.unfinished[lane-liveLane].channel == c {
		c.link.unfinished[lane-liveLane] = unfinished{}
	}
	c.setLaden(false)
}

// put offers a message to the gate.
func (c *channel) put(m protocol.Message) gate.Verdict {
	return c.link.port.Offer(c.number, m)
}

// dropPushes forgets the queued items that nobody asked for.
func (c *channel) dropPushes() { c.drop(func(o *outgoing) bool { return o.pushed }) }

// drop forgets some queued messages, and reports whether there were any.
func (c *channel) drop(unwanted func(*outgoing) bool) (some bool) {
	for lane := range c.lanes {
		c.lanes[lane] = slices.DeleteFunc(c.lanes[lane], func(o *outgoing) bool {
			if !unwanted(o) {
				return false
			}
			some, c.link.heldBytes = true, c.link.heldBytes-o.held
			return true
		})
	}
	if some {
		c.wake() // Its front may be gone.
	}
	return some
}

// lag is why the other end may lack items that have been here for a while.
type lag uint8

const (
	// lagQueued is items that have waited long for their turn.
	lagQueued lag = 1 << iota
	// lagWithheld is items that were not queued, and that the next comparison will find.
	lagWithheld
)

func (c *channel) setLag(why lag, on bool) {
	was := c.lag
	if c.lag &^= why; on {
		c.lag |= why
	}
	if c.lag != was {
		c.wake()
	}
}

func (c *channel) withhold() { c.setLag(lagWithheld, true) }

// leaveToComparison follows an item that the other end may well have.
func (c *channel) leaveToComparison(sh *shelf) {
	c.compareLater(sh, compareSoon)
	c.unsentSince = earlier(c.unsentSince, c.link.n.now)
}

func (c *channel) inspectLag() {
	now := c.link.n.now
	pending := func(v shelfView) bool { return !v.until.IsZero() || !v.due.IsZero() && v.due.Sub(now) <= compareSoon }
	if !c.unsentSince.IsZero() && !slices.ContainsFunc(c.views, pending) && !c.owesBulk() {
		c.unsentSince = time.Time{}
	}
	late := !c.unsentSince.IsZero() && now.Sub(c.unsentSince) >= freshness.LagAfter
	for _, queue := range c.lanes[liveLane:] {
		i := slices.IndexFunc(queue, func(o *outgoing) bool { return o.isItem() && !o.backfill })
		late = late || i >= 0 && now.Sub(queue[i].queuedAt) >= freshness.LagAfter
	}
	c.setLag(lagQueued, late)
}
