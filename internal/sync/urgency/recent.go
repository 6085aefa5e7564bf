package urgency

import (
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

const (
	// NewFor is how long a write stays new on each peer. That covers a change of source, and a host's pause between two dials.
	NewFor = 3 * time.Second
	// mostRecent bounds the writes that are remembered.
	mostRecent = 8192
)

// Recent is the writes that have lately come to one peer. The zero value has none.
//
// A new write is normally pushed. One that a peer misses, as it changes its source or before a heal has
// reached it, is found by comparing or is asked for, like any of a backlog. Items bear no time that a host
// can read, so each peer remembers what has just come to it as new, and says so when it sends that on.
type Recent struct {
	// order has the keys of came, the oldest first.
	order []item.ID
	came  map[item.ID]time.Time
}

// Take follows the arrival or the making of an item. It clears [protocol.Recent], which is for Mark to set again.
func (r *Recent) Take(now time.Time, m *protocol.Item) {
	isNew := m.Flags&(protocol.Live|protocol.Recent) != 0
	m.Flags &^= protocol.Recent
	if _, known := r.came[m.Item.ID]; known || !isNew || !m.Item.Kind.Carried() {
		return
	}
	for len(r.order) > 0 && (len(r.order) >= mostRecent || !r.Has(now, r.order[0])) {
		delete(r.came, r.order[0])
		r.order = r.order[1:]
	}
	if r.came == nil {
		r.came = map[item.ID]time.Time{}
	}
	r.order, r.came[m.Item.ID] = append(r.order, m.Item.ID), now
}

// Has reports whether an item is a new write.
func (r *Recent) Has(now time.Time, id item.ID) bool {
	at, known := r.came[id]
	return known && now.Sub(at) < NewFor
}

// Mark returns the flags and the message with which to send an item. The message may be nil, and is not changed.
func (r *Recent) Mark(now time.Time, id item.ID, flags protocol.ItemFlags, m protocol.Message) (protocol.ItemFlags, protocol.Message) {
	if flags&protocol.Live != 0 || !r.Has(now, id) {
		return flags, m
	}
	if whole, ok := m.(*protocol.Item); ok {
		m = &protocol.Item{Flags: whole.Flags | protocol.Recent, Item: whole.Item, Payload: whole.Payload}
	}
	return flags | protocol.Recent, m
}
