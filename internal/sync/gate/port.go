package gate

import (
	"slices"
	"sync"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/protocol"
)

// Transport is a connection to a peer that has proved its device key.
type Transport interface {
	Peer() identity.DeviceID
	ReadFrame() ([]byte, error)
	// WriteFrames writes frames, each given in pieces.
	WriteFrames(frames [][][]byte) error
	// Received counts the raw bytes that have arrived.
	Received() uint64
	// Close never blocks, and unblocks reads and writes.
	Close() error
}

// divisible is a Transport that can send a frame in parts.
type divisible interface {
	WriteParts(parts []wire.Part) error
}

// eager is a Transport that can tell what it can do without waiting.
type eager interface {
	BeginParts(parts []wire.Part) (rest func() error)
	AtHand() bool
}

// Port owns a Transport, and has no way to write to it but through Decide.
//
// One goroutine writes at a time: it calls Offer any number of times under the lock that
// guards the graphs, releases that lock, and calls Flush or BeginFlush before it waits for anything.
// Recall, under the same lock, closes the gap between the two.
type Port struct {
	transport Transport
	peer      identity.DeviceID
	facts     Facts

	// writing is held from the first message admitted until its write has returned.
	writing sync.Mutex
	parts   []wire.Part
	size    int

	mu       sync.Mutex // guards admitted, which Flush drops outside the graphs' lock
	admitted []admission
}

type admission struct {
	view    View
	message protocol.Message
}

// NewPort takes over a transport.
func NewPort(t Transport) *Port { return &Port{transport: t, peer: t.Peer()} }

// Peer returns the device at the other end.
func (p *Port) Peer() identity.DeviceID { return p.peer }

// ReadFrame returns the next incoming frame.
func (p *Port) ReadFrame() ([]byte, error) { return p.transport.ReadFrame() }

// AtHand reports whether the next frame is small and has come already.
func (p *Port) AtHand() bool {
	t, ok := p.transport.(eager)
	return ok && t.AtHand()
}

// Received counts the raw bytes that have arrived.
func (p *Port) Received() uint64 { return p.transport.Received() }

// Close ends the connection.
func (p *Port) Close() { _ = p.transport.Close() }

// Divides reports whether the connection can carry a message in parts.
func (p *Port) Divides() bool {
	_, ok := p.transport.(divisible)
	return ok
}

// Offer adds a message to the next write if the gate allows it.
func (p *Port) Offer(ch protocol.Channel, m protocol.Message) Verdict {
	v := p.viewFor(ch, m)
	verdict := Decide(p.peer, v, m)
	if verdict == Send {
		p.admit(v, m, wire.Whole(protocol.Encode(ch, m)))
	}
	return verdict
}

// OfferPart is Offer for at most so many bytes of a message, from an offset on. The gate decides
// about each part afresh. It returns the offset of the next part, or zero after the last.
// A message that is begun in one of the connection's few slots replaces an unfinished one there.
func (p *Port) OfferPart(ch protocol.Channel, m protocol.Message, slot, from, most int) (next int, _ Verdict) {
	v := p.viewFor(ch, m)
	if verdict := Decide(p.peer, v, m); verdict != Send {
		return from, verdict
	}
	part := wire.Whole(protocol.Encode(ch, m))
	if part.Slot, part.From = slot, from; part.To-from > most && p.Divides() {
		part.To = from + most
		next = part.To
	}
	p.admit(v, m, part)
	return next, Send
}

func (p *Port) admit(v View, m protocol.Message, part wire.Part) {
	if len(p.parts) == 0 {
		p.writing.Lock()
	}
	p.parts, p.size = append(p.parts, part), p.size+part.To-part.From
	p.mu.Lock()
	p.admitted = append(p.admitted, admission{v, m})
	p.mu.Unlock()
}

// Pending returns the bytes admitted since the last Flush.
func (p *Port) Pending() int { return p.size }

// Flush writes what was admitted.
func (p *Port) Flush() error {
	if len(p.parts) == 0 {
		return nil
	}
	defer p.endWrite()
	return p.write()
}

// BeginFlush is Flush as far as it can go without waiting. It returns nil if it has finished, and
// otherwise the rest, which must be called at once. The write is under way until that returns.
func (p *Port) BeginFlush() (rest func() error) {
	if len(p.parts) == 0 {
		return nil
	}
	t, ok := p.transport.(eager)
	if !ok {
		return p.Flush
	}
	write := t.BeginParts(p.parts)
	if write == nil {
		p.endWrite()
		return nil
	}
	return func() error {
		defer p.endWrite()
		return write()
	}
}

func (p *Port) endWrite() {
	defer p.writing.Unlock()
	p.parts, p.size = emptied(p.parts), 0
	p.mu.Lock()
	defer p.mu.Unlock()
	p.admitted = emptied(p.admitted)
}

func (p *Port) write() error {
	if t, ok := p.transport.(divisible); ok {
		return t.WriteParts(p.parts)
	}
	frames := make([][][]byte, len(p.parts))
	for i, part := range p.parts {
		frames[i] = part.Frame
	}
	return p.transport.WriteFrames(frames)
}

// emptied keeps a small slice for reuse, without what it pointed to.
func emptied[T any](s []T) []T {
	if cap(s) > 32 {
		return nil
	}
	clear(s)
	return s[:0]
}

// Recall makes a cut, or the end of a lease, final for this connection. If a write is under way
// that is now forbidden, it closes the connection and waits for the write to end.
func (p *Port) Recall() {
	p.mu.Lock()
	forbidden := slices.ContainsFunc(p.admitted, func(a admission) bool {
		return a.view.Graph != nil && Decide(p.peer, p.facts.Rejudged(a.view), a.message) != Send
	})
	p.mu.Unlock()
	if forbidden {
		p.Close()
		p.writing.Lock()
		defer p.writing.Unlock()
	}
}
