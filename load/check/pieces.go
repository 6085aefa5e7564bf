package check

import (
	"bytes"
	"slices"
	"sync"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/load/check/history"
)

// firstPieces are those that a peer has sent. Only a first piece carries its item, and nothing that the transport sees says that no more
// will follow: even a last piece is sent again if another message displaced it. So they are kept for the peer's life, as the judge keeps every item.
type firstPieces struct {
	mu     sync.Mutex
	byItem map[key]*firstPiece
}

type firstPiece struct {
	blobs []item.Blob
	to    []key
}

// note returns the blobs that a piece's receiver has been told to expect, if it has.
func (f *firstPieces) note(to key, m *protocol.Piece) (_ []item.Blob, told bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := f.byItem[keyOf(m.ID)]
	if m.Item != nil {
		if first == nil {
			first = &firstPiece{blobs: slices.Clone(m.Item.Blobs)}
			f.byItem[keyOf(m.ID)] = first
		}
		first.to = append(first.to, to)
	}
	if first == nil || !slices.Contains(first.to, to) {
		return nil, false
	}
	return first.blobs, true
}

// tapPiece records a piece as a send of its item. One that more follow need not have been stored yet.
func (r *Recorder) tapPiece(to key, m *protocol.Piece, frame []byte) {
	if m.Item != nil {
		r.journal.define(evItemBytes, keyOf(m.ID), m.Item.Raw)
	}
	flags := flagStray | flagIf(m.More, flagUnfinished)
	if blobs, told := r.begun.note(to, m); told {
		next, err := (&item.Body{Blobs: blobs}).CheckBlobs(m.From, m.Payload)
		flags = flagIf(err != nil, flagWrongBytes) | flagIf(next < len(blobs), flagUnfinished)
	}
	flags |= flagIf(bytes.Contains(frame, []byte(Marker)), flagPlaintext)
	r.add(history.Event{Kind: evSentItem, A: to, B: keyOf(m.ID), C: flags}, nil)
}

func isStray(e history.Event) bool { return e.Kind == evSentItem && e.C&flagStray != 0 }

// judgeStrays fails the pieces that went without their first, whether or not any history holds their item.
func (m *machine) judgeStrays(found tally) {
	for _, l := range m.lives {
		for _, e := range l.events {
			if isStray(e) {
				found.fail(NoSideDoor, "peer %v sent %v a piece of %08x, but not the first, whose item accounts for it", short(l.peer.device), short(m.device(e.A)), e.B>>32)
			}
		}
	}
}
