package replicate

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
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
func (c *channel) carries(e *history.Entry) bool {
	s, recent := c.space, &e.Scope.Recent
	if !e.Kind.Carried() || e.Archived || e.Seq <= recent.From {
		return false
	}
	heads, known := recent.Cited[e.Seq]
	return e.Scope.ID != s.id.Public() || known && gate.DueByRecords(s.graph, c.link.peer, heads)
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
	var asks pace.Batches[protocol.Priority, item.ID]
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
			asks.Add(m.Priority, id)
		case soon && !slices.ContainsFunc(waiting, func(w waiter) bool { return w.soon }):
			asks.Add(protocol.Sooner, id)
		}
		if at < 0 {
			collect.Put(&f.waiting, id, append(waiting, waiter{reader, soon}))
		} else if soon {
			waiting[at].soon = true
		}
	}
	asks.Each(func(p protocol.Priority, ids []item.ID) {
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

func (s *space) usesRelays() bool { return len(s.steering.relays) > 0 }
