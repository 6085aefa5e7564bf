package sim

import (
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// line is a link with a first-in, first-out queue, as in a router that drops nothing.
type line struct {
	// rate is in bytes a second, and zero for no limit.
	rate  float64
	empty time.Time
	// delay is added to all that the peer sends and receives.
	delay time.Duration
	// carried counts its bytes.
	carried int
}

func mbit(n float64) float64 { return n * 1e6 / 8 }

// cross returns how long some more bytes take to leave the sender's uplink and the receiver's downlink, and any added delay.
func (e *end) cross(bytes int) time.Duration {
	from, to := e.owner, e.other.owner
	return max(from.uplink.take(from.w.now, bytes), to.downlink.take(from.w.now, bytes)) + from.uplink.delay + to.uplink.delay
}

// take queues some bytes, and returns how long they wait.
func (l *line) take(now time.Time, bytes int) time.Duration {
	if l.carried += bytes; l.rate == 0 {
		return 0
	}
	if l.empty.Before(now) {
		l.empty = now
	}
	l.empty = l.empty.Add(time.Duration(float64(bytes) / l.rate * float64(time.Second)))
	return l.empty.Sub(now)
}

// sentMore checks a later part of an item as sent checked the first.
func (p *peer) sentMore(to *peer, frame []byte) {
	_, m, err := protocol.Decode(frame)
	p.w.must(err)
	if piece, ok := m.(*protocol.Piece); ok {
		p.checkPiece(to, piece)
	} else if m, ok := m.(*protocol.Item); ok {
		p.checkItem(to, m.Item)
	}
	if p.w.onSend != nil {
		p.w.onSend(p, to, m)
	}
}

// pieceWay is a version that one peer sends another in pieces.
type pieceWay struct {
	from, to *peer
	id       item.ID
}

// checkPiece checks a piece as it would its whole item. It returns the piece, or for the last one the item that it completes.
func (p *peer) checkPiece(to *peer, m *protocol.Piece) protocol.Message {
	it := p.w.items[m.ID]
	p.checkItem(to, it)
	if way := (pieceWay{p, to, m.ID}); m.From == 0 {
		p.w.firstPieces[way] = true
	} else if !p.w.firstPieces[way] {
		p.w.t.Fatalf("%s sent %s a piece of %.6s, but not its first", p, to, m.ID)
	}
	_, err := it.CheckBlobs(m.From, m.Payload)
	if p.w.must(err); m.More {
		return m
	}
	if p.stored[it.ID] == 0 && !p.graphs[it.Space].IsRelay(p.id) {
		p.w.t.Fatalf("%s completed a version that it had not stored", p)
	}
	return &protocol.Item{Flags: m.Flags, Item: it}
}
