package replicate

import (
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A listing is an item without its blobs, which takes a small part of the bytes. Writes that build on it
// can then be read, and the device asks for the blobs from whoever has room. So no item is queued on two hosts.

// mayList reports whether a queued item can go without its blobs.
func (c *channel) mayList(o *outgoing) bool {
	return c.space.host && !c.host && o.listable && o.entry != nil && o.entry.WorthListing() && !o.entry.Erased &&
		o.flags&(protocol.WantReceipt|protocol.Bare) == 0
}

// leavesToRelay reports whether an item should go without its blobs, so that those come by the reader's relay.
// A host that needs relays for its own readers takes another host's to have one too.
func (c *channel) leavesToRelay(o *outgoing) bool {
	return c.mayList(o) && c.carries(o.entry) &&
		(c.feed.relay() != nil || c.mode != protocol.Full && !c.withRelay() && len(c.space.steering.relays) > 0 && c.space.routes.sharesHosts())
}

// leaveToRelay follows a reader's move to a relay, which takes over the blobs that the reader was owed.
func (c *channel) leaveToRelay() {
	unbegun := func(o *outgoing) bool { return o.lane >= storedLane && c.link.writer.offsetOf(o.lane, o) == 0 }
	var owed pace.Batches[protocol.Priority, item.ID]
	c.queue.drop(func(o *outgoing) bool {
		moves := o.backfill && o.entry != nil && c.carries(o.entry) && unbegun(o)
		if moves && o.lane == storedLane {
			owed.Add(protocol.Soon, o.entry.ID)
		} else if moves {
			owed.Add(protocol.Later, o.entry.ID)
		}
		return moves
	})
	for _, e := range c.backlog.blobs {
		if c.backlog.owed[e] && c.carries(e) {
			owed.Add(protocol.Later, e.ID)
		}
	}
	owed.Each(func(p protocol.Priority, ids []item.ID) {
		c.backlog.onWantBlobs(&protocol.WantBlobs{Priority: p, IDs: ids})
	})
	for _, queue := range c.queue.lanes[storedLane:] {
		for i, o := range queue {
			if c.leavesToRelay(o) && unbegun(o) { // The one that it replaces may be being read from disk, so that is left alone.
				bare := *o
				c.link.writer.heldBytes -= o.held
				bare.message, bare.held, queue[i] = nil, 0, &bare
				c.list(&bare)
			}
		}
	}
	c.wake()
}

// list makes an item that is about to be queued go without its blobs.
func (c *channel) list(o *outgoing) {
	o.flags |= protocol.Bare
	if disk := &c.link.n.disk; o.entry != nil && o.entry.Ref > disk.durable { // A crash here must not leave an item whose blobs are nowhere.
		disk.wantSyncTo(o.entry.Ref)
	}
}
