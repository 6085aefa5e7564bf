package replicate

import (
	"slices"
	"time"

	"harborline/internal/gate"
	"harborline/internal/protocol"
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
	if !c.closed {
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
func (c *channel) dropPushes() {
	for lane := range c.lanes {
		c.lanes[lane] = slices.DeleteFunc(c.lanes[lane], func(o *outgoing) bool {
			if o.pushed {
				c.link.heldBytes -= o.held
			}
			return o.pushed
		})
	}
}
