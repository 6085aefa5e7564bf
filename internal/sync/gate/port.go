package gate

import (
	"slices"
	"sync"

	"harborline/internal/identity"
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

// Port owns a Transport, and has no way to write to it but through Decide.
//
// One goroutine writes: it calls Offer any number of times under the lock that
// guards the graphs, releases that lock, and calls Flush at once. Recall, under
// the same lock, closes the gap between the two.
type Port struct {
	transport Transport
	peer      identity.DeviceID

	// writing is held from the first message admitted until its write has returned.
	writing sync.Mutex
	frames  [][][]byte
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

// Received counts the raw bytes that have arrived.
func (p *Port) Received() uint64 { return p.transport.Received() }

// Close ends the connection.
func (p *Port) Close() { _ = p.transport.Close() }

// Offer adds a message to the next write if the gate allows it.
func (p *Port) Offer(ch protocol.Channel, v View, m protocol.Message) Verdict {
	verdict := Decide(p.peer, v, m)
	if verdict != Send {
		return verdict
	}
	if len(p.frames) == 0 {
		p.writing.Lock()
	}
	frame := protocol.Encode(ch, m)
	for _, piece := range frame {
		p.size += len(piece)
	}
	p.frames = append(p.frames, frame)
	p.mu.Lock()
	p.admitted = append(p.admitted, admission{v, m})
	p.mu.Unlock()
	return Send
}

// Pending returns the bytes admitted since the last Flush.
func (p *Port) Pending() int { return p.size }

// Flush writes what was admitted.
func (p *Port) Flush() error {
	if len(p.frames) == 0 {
		return nil
	}
	defer p.writing.Unlock()
	err := p.transport.WriteFrames(p.frames)
	p.frames, p.size = emptied(p.frames), 0
	p.mu.Lock()
	p.admitted = emptied(p.admitted)
	p.mu.Unlock()
	return err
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
		return Decide(p.peer, a.view, a.message) != Send
	})
	p.mu.Unlock()
	if forbidden {
		p.Close()
		p.writing.Lock()
		defer p.writing.Unlock()
	}
}
