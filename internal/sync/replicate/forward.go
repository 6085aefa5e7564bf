package replicate

import (
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Most readers that are behind lack the same recent items. So a host has a reader's relay send the blobs that the reader
// asks for, and a backlog spreads over the same uplinks as live writes do. The relay sends only what the host names.

// forwarding is a relay's side of that, on its channel to one host.
type forwarding struct {
	channel *channel
	// waiting has the readers of each item that the host has been asked for.
	waiting map[item.ID][]*channel
}

// relay returns a host's working channel to the relay that a reader uses, or nil.
func (fd *feed) relay() *channel {
	if carrier := fd.carrier(); carrier != nil && carrier.withRelay() {
		return carrier
	}
	return nil
}

// carried reports whether an item goes by a relay: it is so recent that others may lack it too.
func (e *entry) carried() bool { return e.kind.Carried() && e.scope.seq-e.seq < carriedItems }

func (f *forwarding) onForward(m *protocol.Forward) {
	c := f.channel
	s := c.space
	i := slices.IndexFunc(s.channels, func(reader *channel) bool { return reader.link.peer == m.To && reader.feed.takesFeed() })
	if i < 0 || !c.feed.feedsRelay() {
		return
	}
	reader := s.channels[i]
	var lacking []item.ID
	for _, id := range m.IDs {
		if held := s.n.carried.Get(s.id, id); held != nil {
			reader.queue.forward(held)
		} else if waiting := f.waiting[id]; len(f.waiting) < maxQueuedBulk && !slices.Contains(waiting, reader) {
			if put(&f.waiting, id, append(waiting, reader)); waiting == nil {
				lacking = append(lacking, id)
			}
		}
	}
	if len(lacking) > 0 {
		c.send(controlLane, &protocol.WantBlobs{IDs: lacking})
	}
}

// came follows an item from the host.
func (f *forwarding) came(m *protocol.Item) {
	for _, reader := range f.waiting[m.Item.ID] {
		reader.queue.forward(m)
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
func (q *sendQueue) forward(m *protocol.Item) {
	if q.length(bulkLane) < maxForwarded {
		m = &protocol.Item{Flags: protocol.Bulk | protocol.Repair, Item: m.Item, Payload: m.Payload}
		q.add(bulkLane, &outgoing{message: m, flags: m.Flags, backfill: true, pushed: true})
	}
}
