// Package link carries the traffic between the peers of a load test over real
// TCP, and adds delay, partitions and the limits of each peer's link to it.
//
// What either end sends is delayed by half the round trip. A partition is enforced
// by the end that dialled, in both directions, because only it knows who is at
// the other end. A peer's link is enforced by its own end, so it does not matter
// which process or machine has the other.
package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/net/wire"
)

// Fabric is the network as one process sees it.
type Fabric struct {
	delay  time.Duration
	peerAt func(addr string) (peer int, ok bool)
	cut    atomic.Pointer[cut]
	links  Links
	// shaping is set while the links apply.
	shaping atomic.Bool
	// lines holds each local peer's line.
	lines sync.Map
	// delayed and delays measure how long data was really held back.
	delayed, delays atomic.Int64
	nearness        nearness
}

// nearness keeps the quickest dial to each machine, which stands for the round trip when the network itself adds that.
// One dial may have lost a packet or met a busy machine, and every loss on its connection would then stall as long.
type nearness struct {
	mu       sync.Mutex
	quickest map[string]time.Duration
}

// note takes the time of a dial, and returns the round trip.
func (n *nearness) note(addr string, took time.Duration) time.Duration {
	machine, _, _ := net.SplitHostPort(addr) // It has just been dialled.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.quickest[machine] = min(cmp.Or(n.quickest[machine], took), took)
	return n.quickest[machine]
}

// cut is the partition in force. over is closed when another replaces it.
type cut struct {
	sides []byte
	over  chan struct{}
}

// New returns a fabric with a round trip. peerAt tells which peer listens at an
// address; others are never cut off.
func New(roundTrip time.Duration, peerAt func(addr string) (peer int, ok bool), links Links) *Fabric {
	if links.Of == nil {
		links.Of = func(int) (Rates, bool) { return Rates{}, false }
	}
	f := &Fabric{delay: roundTrip / 2, peerAt: peerAt, links: links, nearness: nearness{quickest: map[string]time.Duration{}}}
	f.cut.Store(&cut{over: make(chan struct{})})
	return f
}

// Partition lets peers reach each other only if their entries in sides are equal. Nil heals.
func (f *Fabric) Partition(sides []byte) {
	close(f.cut.Swap(&cut{sides, make(chan struct{})}).over)
}

// Shape turns the links' rates and losses on or off. They start off.
func (f *Fabric) Shape(on bool) { f.shaping.Store(on) }

// Carried returns the bytes that a peer has sent and received, in all its lives in this process.
func (f *Fabric) Carried(peer int) (sent, received int64) {
	l := f.line(peer)
	return l.sent.Load(), l.received.Load()
}

func (f *Fabric) line(peer int) *line {
	l, ok := f.lines.Load(peer)
	if !ok {
		rates, shaped := f.links.Of(peer)
		l, _ = f.lines.LoadOrStore(peer, &line{shaped: shaped, up: queue{rate: rates.Up}, down: downlink{queue: queue{rate: rates.Down}}})
	}
	return l.(*line)
}

// Held returns for how long writes were held back in all, and how many there
// were. Those that a partition or a full socket held longer are left out.
func (f *Fabric) Held() (time.Duration, int64) {
	return time.Duration(f.delayed.Load()), f.delays.Load()
}

// noteHeld counts a write that was held back for the delay, and so much longer.
func (f *Fabric) noteHeld(late time.Duration) {
	if f.delay > 0 {
		f.delayed.Add(int64(f.delay + late))
		f.delays.Add(1)
	}
}

// blocked returns nil if a and b can talk, and else a channel that closes when that may have changed.
func (f *Fabric) blocked(a, b int) <-chan struct{} {
	c := f.cut.Load()
	if b < 0 || max(a, b) >= len(c.sides) || c.sides[a] == c.sides[b] {
		return nil
	}
	return c.over
}

// Port is one peer's [wire.Network]. It carries nothing until it is opened.
type Port struct {
	fabric   *Fabric
	peer     int
	line     *line
	opened   chan struct{}
	once     sync.Once
	received atomic.Int64
}

// Port returns a network for a peer.
func (f *Fabric) Port(peer int) *Port {
	return &Port{fabric: f, peer: peer, line: f.line(peer), opened: make(chan struct{})}
}

// Open lets traffic flow. Until then the caller can subscribe to a peer's
// events without missing any. It must be called before the peer is closed.
func (p *Port) Open() { p.once.Do(func() { close(p.opened) }) }

// Received counts the bytes that the peer has read.
func (p *Port) Received() int64 { return p.received.Load() }

func (p *Port) count(read int) {
	p.received.Add(int64(read))
	p.line.received.Add(int64(read))
}

// Dial connects after one round trip. Across a partition it waits as TCP would.
func (p *Port) Dial(ctx context.Context, addr string) (net.Conn, error) {
	select {
	case <-p.opened:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	remote, known := p.fabric.peerAt(addr)
	if !known {
		remote = -1
	}
	for wait := firstRetry; p.fabric.blocked(p.peer, remote) != nil; wait *= 2 {
		if err := await.Sleep(ctx, wait); err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
	}
	if err := await.Sleep(ctx, 2*p.fabric.delay); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	began := time.Now()
	raw, err := wire.TCP{}.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	roundTrip := cmp.Or(2*p.fabric.delay, p.fabric.nearness.note(addr, time.Since(began)))
	if _, shaped := p.fabric.links.Of(remote); shaped {
		if err := binary.Write(raw, binary.BigEndian, greeting{greetingMark, int32(p.peer), roundTrip}); err != nil {
			return nil, errors.Join(err, raw.Close())
		}
	}
	c := newConn(raw, p, remote)
	if !p.line.shaped {
		return c, nil
	}
	s := newShapedConn(c)
	s.meet(remote, roundTrip)
	go s.fill(false)
	return s, nil
}

// Listen accepts connections whose writes are delayed.
func (p *Port) Listen(addr string) (net.Listener, error) {
	ln, err := wire.TCP{}.Listen(addr)
	if err != nil {
		return nil, err
	}
	return listener{ln, p}, nil
}

type listener struct {
	net.Listener
	port *Port
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	<-l.port.opened
	c := newConn(raw, l.port, -1)
	if !l.port.line.shaped {
		return c, nil
	}
	s := newShapedConn(c)
	go s.fill(true)
	return s, nil
}
