package replicate

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Most readers that are behind lack the same recent items. So a host has a reader's relay send the blobs that the reader
// asks for, and a backlog spreads over the same uplinks as live writes do. The relay sends only what the host names.

// forwarding is a relay's side of that, on its channel to one host.
type forwarding struct {
	channel *channel
	// waiting has the readers of each item that the host has been asked for.
	waiting map[item.ID][]waiter
}

type waiter struct {
	reader *channel
	soon   bool
}

// relay returns a host's working channel to the relay that a reader uses, or nil.
func (fd *feed) relay() *channel {
	if carrier := fd.carrier(); carrier != nil && carrier.withRelay() {
		return carrier
	}
	return nil
}

// carries reports whether an item goes to the other end by a relay: it is so recent that others may lack it too.
// A public one does only if the records alone make it due, since a relay cannot tell which version is current.
func (c *channel) carries(e *entry) bool {
	s, recent := c.space, &e.scope.recent
	if !e.kind.Carried() || e.archived || e.seq <= recent.from {
		return false
	}
	heads, known := recent.cited[e.seq]
	return e.scope.id != s.id.Public() || known && gate.DueByRecords(s.graph, c.link.peer, heads)
}

// noteCited keeps the heads of a new public item, on a host that uses relays.
func (sc *scope) noteCited(e *entry, it *item.Item) {
	if s := sc.s; len(s.steering.relays) > 0 && sc.id == s.id.Public() && e.kind.Carried() {
		put(&sc.recent.cited, e.seq, slices.Clone(it.Heads))
	}
}

// recent finds a scope's latest versions and parts: between half of carriedItems and all of it. Keys, which may come by the thousand, do not count.
type recent struct {
	// They come after the seq from. The latest count of them come after next.
	from, next uint64
	count      int
	// cited has the authority heads of the public ones, by seq.
	cited map[uint64][]authority.RecordID
}

func (r *recent) add(seq uint64) {
	if r.next == 0 { // What came before is archived.
		r.from, r.next = seq-1, seq-1
	}
	if r.count++; r.count == carriedItems/2 {
		r.from, r.next, r.count = r.next, seq, 0
		maps.DeleteFunc(r.cited, func(seq uint64, _ []authority.RecordID) bool { return seq <= r.from })
	}
}

func (f *forwarding) onForward(m *protocol.Forward) {
	c := f.channel
	s := c.space
	i := slices.IndexFunc(s.channels, func(reader *channel) bool { return reader.link.peer == m.To && reader.feed.takesFeed() })
	if i < 0 || !c.feed.feedsRelay() {
		return
	}
	reader := s.channels[i]
	soon := m.Priority != protocol.Later
	var asks batches[protocol.Priority, item.ID]
	for _, id := range reader.queue.unqueued(m.IDs, m.Priority) {
		waiting := f.waiting[id]
		at := slices.IndexFunc(waiting, func(w waiter) bool { return w.reader == reader })
		switch held := s.n.carried.Get(s.id, id); {
		case at < 0 && m.Priority == protocol.Sooner:
			continue
		case held != nil:
			reader.queue.forward(held, soon)
			continue
		case len(f.waiting) >= maxQueuedBulk:
			continue
		case waiting == nil:
			asks.add(m.Priority, id)
		case soon && !slices.ContainsFunc(waiting, func(w waiter) bool { return w.soon }):
			asks.add(protocol.Sooner, id)
		}
		if at < 0 {
			put(&f.waiting, id, append(waiting, waiter{reader, soon}))
		} else if soon {
			waiting[at].soon = true
		}
	}
	asks.each(func(p protocol.Priority, ids []item.ID) {
		c.send(controlLane, &protocol.WantBlobs{Priority: p, IDs: ids})
	})
}

// came follows an item from the host.
func (f *forwarding) came(m *protocol.Item) {
	if m.Flags&protocol.Bare != 0 {
		return
	}
	for _, w := range f.waiting[m.Item.ID] {
		w.reader.queue.forward(m, w.soon)
	}
	delete(f.waiting, m.Item.ID)
}

// onNoBlobs follows the host's word that it no longer has some items. Their readers ask again.
func (f *forwarding) onNoBlobs(m *protocol.NoBlobs) {
	for _, id := range m.IDs {
		delete(f.waiting, id)
	}
}

// forward queues an item of a relay's cache.
func (q *sendQueue) forward(m *protocol.Item, soon bool) {
	lane := bulkLane
	if soon {
		lane = storedLane
	}
	if q.length(lane) < maxForwarded {
		m = &protocol.Item{Flags: protocol.Bulk | protocol.Repair, Item: m.Item, Payload: m.Payload}
		q.add(lane, &outgoing{message: m, flags: m.Flags, backfill: true, pushed: true})
	}
}
