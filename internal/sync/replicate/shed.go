package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/sync/protocol"
)

// A host whose uplink is full does not keep a long queue for a device. It sends what has waited too
// long bare, which takes a small part of the bytes. Writes that build on those items can then be read,
// and the device asks for the blobs from whichever host has room. So no item is queued on two hosts.

// shedder takes the blobs out of a host's queue for one device.
type shedder struct {
	channel *channel
	// at is when to look at the queue, or zero.
	at time.Time
	// live is the bytes of all the live writes that have gone bare.
	live uint64
	// awaited is how much of that the device said, at awaitedAt, that it still lacks.
	awaited   uint64
	awaitedAt time.Time
}

func (sh *shedder) applies() bool { return sh.channel.space.host && !sh.channel.host }

// mayList reports whether a queued item can go without its blobs.
func (sh *shedder) mayList(o *outgoing) bool {
	return sh.applies() && o.listable && o.entry != nil && o.entry.worthListing() && !o.entry.erased &&
		o.flags&(protocol.WantReceipt|protocol.Bare) == 0
}

// leavesToRelay reports whether an item should go without its blobs, so that those come by the reader's relay.
// A host that needs relays for its own readers takes another host's to have one too.
func (sh *shedder) leavesToRelay(o *outgoing) bool {
	c := sh.channel
	return sh.mayList(o) && o.entry.carried() &&
		(c.feed.relay() != nil || c.mode != protocol.Full && !c.withRelay() && len(c.space.steering.relays) > 0 && c.space.routes.sharesHosts())
}

// leaveToRelay follows a reader's move to a relay, by which it asks again for the blobs that it was owed.
func (sh *shedder) leaveToRelay() {
	c := sh.channel
	unbegun := func(o *outgoing) bool { return o.lane >= storedLane && c.link.writer.offsetOf(o.lane, o) == 0 }
	maps.DeleteFunc(c.backlog.owed, func(e *entry, _ bool) bool { return e.carried() })
	c.queue.drop(func(o *outgoing) bool { return o.backfill && o.entry != nil && o.entry.carried() && unbegun(o) })
	for _, queue := range c.queue.lanes[storedLane:] {
		for i, o := range queue {
			if sh.leavesToRelay(o) && unbegun(o) {
				queue[i] = sh.withoutBlobs(o)
			}
		}
	}
	c.wake()
}

// list makes an item that has only just been queued go without its blobs.
func (sh *shedder) list(o *outgoing) {
	o.flags |= protocol.Bare
	if disk := &sh.channel.link.n.disk; o.entry.ref > disk.durable { // A crash here must not leave an item whose blobs are nowhere.
		disk.wantSyncTo(o.entry.ref)
	}
}

// book follows a turn that the uplink had no room for.
func (sh *shedder) book() {
	if !sh.at.IsZero() || !sh.applies() {
		return
	}
	c := sh.channel
	for _, queue := range c.queue.lanes[liveLane:] {
		// Only the front of a long listing is looked at. What is behind it comes into view as it is sent.
		if i := slices.IndexFunc(queue[:min(len(queue), shedSight)], sh.maySpare); i >= 0 {
			sh.at = earlier(sh.at, queue[i].queuedAt.Add(shedAfter))
		}
	}
	c.space.wakeAt(sh.at)
}

// maySpare reports whether it would help to send a queued item bare. A live write would only come later,
// unless another host can send it.
func (sh *shedder) maySpare(o *outgoing) bool {
	c := sh.channel
	if !sh.mayList(o) || c.goesWhole(o) || c.link.writer.offsetOf(o.lane, o) > 0 {
		return false
	}
	return o.flags&protocol.Live == 0 || len(c.space.graph.Hosts()) > 1 && !c.withRelay()
}

func (sh *shedder) tick() {
	c := sh.channel
	if !c.space.due(sh.at) {
		return
	}
	sh.at = time.Time{}
	if !c.link.writer.path.Waiting() { // Its own link is what is slow, and that is no quicker from another host.
		return
	}
	for _, queue := range c.queue.lanes[liveLane:] {
		first := slices.IndexFunc(queue, sh.maySpare)
		if first < 0 || c.link.n.now.Sub(queue[first].queuedAt) < shedAfter {
			continue
		}
		for i, o := range queue {
			if sh.maySpare(o) {
				queue[i] = sh.withoutBlobs(o)
			}
		}
		c.wake()
	}
}

// withoutBlobs returns what replaces a queued item. That one may be being read from disk, so it is left alone.
func (sh *shedder) withoutBlobs(o *outgoing) *outgoing {
	if o.flags&protocol.Live != 0 {
		sh.live += uint64(o.entry.size)
	}
	sh.channel.link.writer.heldBytes -= o.held
	bare := *o
	bare.message, bare.held = nil, 0
	sh.list(&bare)
	return &bare
}

// noteAwaited takes the device's word for how far behind it is with live writes, up to what this host has left it to fetch.
func (sh *shedder) noteAwaited(bytes uint64) {
	sh.awaited, sh.awaitedAt = min(bytes, sh.live), sh.channel.link.n.now
}

// awaitedBytes returns how much of the space's live traffic the device has yet to get from hosts that are short of uplink.
func (sh *shedder) awaitedBytes() int {
	c := sh.channel
	if !c.link.writer.path.Waiting() || c.link.n.now.Sub(sh.awaitedAt) >= parkFor {
		return 0
	}
	return int(sh.awaited)
}
