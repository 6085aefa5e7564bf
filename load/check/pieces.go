package check

import (
	"bytes"
	"sync"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/load/check/history"
)

// recentItems remembers at least the last maxBegun items that were added.
type recentItems struct {
	mu         sync.Mutex
	now, older map[item.ID]*item.Item
}

// maxBegun is some minutes of a busy relay's versions, since a piece may wait that long in a queue.
const maxBegun = 16384

// of returns a piece's item, or nil if no first piece has brought it.
func (r *recentItems) of(m *protocol.Piece) *item.Item {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Item == nil {
		if it := r.now[m.ID]; it != nil {
			return it
		}
		return r.older[m.ID]
	}
	if r.now == nil || len(r.now) >= maxBegun {
		r.now, r.older = map[item.ID]*item.Item{}, r.now
	}
	if r.now[m.ID] == nil {
		r.now[m.ID], _ = item.Parse(bytes.Clone(m.Item.Raw)) // It has been parsed once. The copy lets the frame go.
	}
	return m.Item
}

// tapPiece records a piece as a send of its item. One that more follow need not have been stored yet.
func (r *Recorder) tapPiece(to key, m *protocol.Piece, frame []byte) {
	it := r.begun.of(m)
	if it == nil {
		r.add(history.Event{Kind: evUnread}, []byte("a piece that no first piece accounts for"))
		return
	}
	next, err := it.CheckBlobs(m.From, m.Payload)
	flags := flagIf(err != nil, flagWrongBytes) | flagIf(bytes.Contains(frame, []byte(Marker)), flagPlaintext) | flagIf(next < len(it.Blobs), flagUnfinished)
	r.journal.define(evItemBytes, keyOf(it.ID), it.Raw)
	r.add(history.Event{Kind: evSentItem, A: to, B: keyOf(it.ID), C: flags}, nil)
}
