package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
	"harborline/internal/sync/urgency"
)

type laneID = urgency.Lane

const (
	controlLane, liveLane, largeLane = urgency.Control, urgency.Live, urgency.Large
	storedLane, bulkLane, laneCount  = urgency.Stored, urgency.Bulk, urgency.Lanes
)

// outgoing is a queued message. For an item it may be only the entry, until its turn comes.
type outgoing struct {
	message protocol.Message
	entry   *history.Entry
	flags   protocol.ItemFlags
	// pushed marks an item that nobody asked for.
	pushed bool
	// listable marks one that may go without its blobs, since the other end does not have it yet.
	listable bool
	// listed marks one that has gone ahead so.
	listed bool
	// backfill marks an item that the other end has already, but for its blobs.
	backfill bool
	// remnant marks an erased item whose blobs a keeper has asked for.
	remnant bool
	// history marks an item that a preview has gone ahead of, so that answers do not wait for it.
	history bool
	// held is the bytes counted against the link for keeping the message in memory.
	held int
	// queuedAt is when it was queued, and serial an item's place among all that the node has queued.
	queuedAt time.Time
	serial   uint64
	lane     laneID
}

func (o *outgoing) isItem() bool { return o.serial != 0 }

func (o *outgoing) ofKeys() bool {
	return o.entry != nil && (o.entry.Kind == item.Epoch || o.entry.Kind == item.Envelope)
}

// isNews reports whether the other end is behind for as long as this waits.
func (o *outgoing) isNews() bool {
	_, hint := o.message.(*protocol.Hint)
	return hint || o.isItem() && !o.backfill && !o.history
}

func (o *outgoing) size() int {
	if m, ok := o.message.(*protocol.Item); ok {
		return sizeOf(m)
	} else if p, ok := o.message.(*protocol.Piece); ok {
		return sizeOfPiece(p)
	} else if o.withoutBlobs() {
		return int(o.entry.RawSize)
	} else if o.entry != nil {
		return int(o.entry.Size)
	}
	return o.held
}

// wholeSize is size, but for a piece that of its version.
func (o *outgoing) wholeSize() int {
	if p, ok := o.message.(*protocol.Piece); ok {
		return len(p.Item.Raw) + p.Item.PayloadSize()
	}
	return o.size()
}

// item returns the item that is in memory with the message, or nil.
func (o *outgoing) item() *item.Item {
	switch m := o.message.(type) {
	case *protocol.Item:
		return m.Item
	case *protocol.Piece:
		return m.Item
	}
	return nil
}

// unfinished reports whether this is a piece that more follow.
func (o *outgoing) unfinished() bool {
	p, ok := o.message.(*protocol.Piece)
	return ok && p.More
}

func (o *outgoing) small() bool { return o.wholeSize() <= uplink.SmallWrite }

// missed reports whether this is a small new write that did not reach the other end as one.
func (o *outgoing) missed() bool { return o.flags&protocol.Recent != 0 && o.small() }

// awaitsReceipt reports whether this is a live write whose author is waiting.
func (o *outgoing) awaitsReceipt() bool {
	return o.flags&protocol.Live != 0 && o.flags&protocol.WantReceipt != 0
}

// follows reports whether an item may need an earlier one.
func (o *outgoing) follows(earlier *outgoing) bool {
	if earlier.listed {
		return false
	} else if o.entry != nil && earlier.entry != nil && o.entry.Kind != item.Vouch {
		return o.entry.Doc == earlier.entry.Doc || earlier.entry.Doc == nil
	}
	it, before := o.item(), earlier.item()
	return it == nil || before == nil || it.Resource == before.Resource || slices.Contains(it.Needs, before.ID)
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
	if c.space.stir(); !c.queued && !c.closed {
		c.queued = true
		c.link.ready = append(c.link.ready, c)
	}
}

// send queues a small message.
func (c *channel) send(lane laneID, m protocol.Message) { c.sendWithin(0, lane, m) }

// sendWithin queues a small message that may wait for other traffic to go with.
func (c *channel) sendWithin(wait time.Duration, lane laneID, m protocol.Message) {
	if lane != bulkLane && len(c.queue.lanes[lane]) >= maxControl {
		c.link.port.Close()
		return
	}
	if !c.closed {
		c.queue.lanes[lane] = append(c.queue.lanes[lane], &outgoing{message: m, queuedAt: c.link.n.now})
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

// put offers a message to the gate. Only the link's writer may call it.
func (c *channel) put(m protocol.Message) gate.Verdict {
	return c.link.port.Offer(c.number, m)
}
