package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// This file has what judging, saving and keys ask of delivery. They say what has happened or what they need,
// and know nothing of queues, carriers or comparisons. progress.go has what delivery reports back.

// spaceDelivery is delivery on all of a space's channels.
type spaceDelivery struct{ s *space }

func (s *space) delivery() spaceDelivery { return spaceDelivery{s} }

func (d spaceDelivery) withdraw(unwanted func(*outgoing) bool) {
	d.s.feed.withdraw(unwanted)
	for _, c := range d.s.channels {
		c.queue.drop(unwanted)
	}
}

func (o *outgoing) erased() bool { return o.entry != nil && o.entry.Erased && !o.remnant }

// withdrawErased stops the sending of stored items that have been erased, other than as remnants.
func (d spaceDelivery) withdrawErased() { d.withdraw((*outgoing).erased) }

// withdrawCondemned is withdrawErased, and also stops the versions that a scope's orders condemn while they are passing through.
func (d spaceDelivery) withdrawCondemned(sc *history.Scope) {
	d.withdraw(func(o *outgoing) bool {
		if o.unfinished() { // Only the last piece has the entry, and a host passes the others on before it has one.
			return o.item().Scope == sc.ID && sc.Condemns(o.item()) ||
				slices.ContainsFunc(sc.Erasures.Limbo, func(e *history.Entry) bool { return e.ID == o.id() })
		}
		return o.erased()
	})
}

// withdrawDestroyed stops the sending of remnants that are no longer in the store.
func (d spaceDelivery) withdrawDestroyed() {
	d.withdraw(func(o *outgoing) bool { return o.remnant && o.gone() })
}

// withdrawScope forgets what is in memory to be sent of a scope.
func (d spaceDelivery) withdrawScope(sc *history.Scope) {
	d.withdraw(func(o *outgoing) bool { it := o.item(); return it != nil && it.Scope == sc.ID })
	d.s.asking.table.Lost(d.s.n.now, sc.ID)
}

// doubt is channelDelivery.doubt for every channel.
func (d spaceDelivery) doubt(sc *history.Scope) {
	for _, c := range d.s.channels {
		c.delivery().doubt(sc)
	}
}

// caughtUp follows this host's becoming current again. What it has yet to pass on may be of any age.
func (d spaceDelivery) caughtUp() {
	for _, c := range d.s.channels {
		c.lag.inspect()
	}
}

// channelDelivery is delivery to and from the other end of a channel.
type channelDelivery struct{ c *channel }

func (c *channel) delivery() channelDelivery { return channelDelivery{c} }

// fetchAgain sees to it that, after a while, this node is offered what it lacks of a set.
func (d channelDelivery) fetchAgain(set *history.ItemSet, in time.Duration) {
	d.c.compare.book(set, in)
}

// doubt says that items of a scope were turned away. The two ends are not in step until those have been offered again.
func (d channelDelivery) doubt(sc *history.Scope) { d.c.compare.setAside(sc.Main) }

// resend pushes a recent write of this node's, and asks for a receipt.
func (d channelDelivery) resend(e *history.Entry) { d.c.queue.resend(e) }

// sendStored sends items from the store, ahead of any backlog.
func (d channelDelivery) sendStored(list []*history.Entry) { d.c.queue.addStored(storedLane, list, 0) }

// sendBacklog sends items that a comparison has left out. A large one yields as it would have there.
func (d channelDelivery) sendBacklog(list []*history.Entry) {
	size := 0
	for _, e := range list {
		size += int(e.Size)
	}
	if size > item.MaxPayload {
		d.c.queue.addStored(bulkLane, list, protocol.Bulk)
	} else {
		d.sendStored(list)
	}
}

// busy reports whether content, or a message about it, waits to be sent.
func (d channelDelivery) busy() bool {
	return !d.c.follower.cursor.Idle() || slices.ContainsFunc(d.c.queue.lanes[liveLane:], func(queue []*outgoing) bool { return len(queue) > 0 })
}

// lastUnsent returns the message at the end of a lane, which may still be added to, or nil.
func (d channelDelivery) lastUnsent(lane laneID) protocol.Message {
	if queue := d.c.queue.lanes[lane]; len(queue) > 0 {
		return queue[len(queue)-1].message
	}
	return nil
}

// withdrawReceipts drops some of the receipts that have yet to leave.
func (d channelDelivery) withdrawReceipts(unwanted func(*protocol.Receipt) bool) {
	if d.c.queue.length(controlLane) > 0 {
		d.c.queue.drop(func(o *outgoing) bool { m, ok := o.message.(*protocol.Receipt); return ok && unwanted(m) })
	}
}

// withdrawBlobs stops the sending of a version whose blobs have been dropped.
func (d channelDelivery) withdrawBlobs(e *history.Entry) { d.c.queue.dropPieces(e.ID) }

// fromCarrier reports whether the other end only passes on what a host has stored.
func (d channelDelivery) fromCarrier() bool { return d.c.feed.fromCarrier() }
