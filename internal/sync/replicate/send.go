package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// laneID is a priority. Records go before any lane.
type laneID uint8

const (
	// controlLane has what the gate never makes wait: receipts and wants.
	controlLane laneID = iota
	// liveLane has new writes.
	liveLane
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
	// held is the bytes counted against the link for keeping the message in memory.
	held int
	// queuedAt is when an item was queued.
	queuedAt time.Time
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

func (c *channel) enqueue(lane laneID, o *outgoing) {
	if c.theirs&protocol.NoRoom != 0 && o.entry.kind != item.Vouch {
		c.withhold()
	} else if !c.closed {
		o.queuedAt = c.link.n.now
		c.link.heldBytes += o.held
		c.lanes[lane] = append(c.lanes[lane], o)
		c.wake()
	}
}

func (c *channel) clear(lane laneID) {
	for _, o := range c.lanes[lane] {
		c.link.heldBytes -= o.held
	}
	c.lanes[lane] = nil
}

// put offers a message to the gate.
func (c *channel) put(m protocol.Message) gate.Verdict {
	return c.link.port.Offer(c.number, c.view(), m)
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

func (c *channel) inspectLag() {
	late := false
	for _, queue := range c.lanes[liveLane:] {
		i := slices.IndexFunc(queue, func(o *outgoing) bool { return o.entry != nil })
		late = late || i >= 0 && c.link.n.now.Sub(queue[i].queuedAt) >= freshness.LagAfter
	}
	c.setLag(lagQueued, late)
}
