package replicate

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"harborline/internal/base/bubble"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

// caller is a connection that a test feeds with frames, and that counts what is written to it.
type caller struct {
	peer     identity.DeviceID
	incoming chan []byte
	// full, if set, makes every write wait until it is closed.
	full           chan struct{}
	closed         chan struct{}
	closing        sync.Once
	writes, frames atomic.Int64
}

func (c *caller) Peer() identity.DeviceID { return c.peer }
func (*caller) Received() uint64          { return 0 }
func (c *caller) AtHand() bool            { return len(c.incoming) > 0 }
func (c *caller) Close() error            { c.closing.Do(func() { close(c.closed) }); return nil }

func (c *caller) ReadFrame() ([]byte, error) {
	select {
	case frame := <-c.incoming:
		return frame, nil
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *caller) WriteFrames(frames [][][]byte) error {
	if rest := c.BeginParts(make([]wire.Part, len(frames))); rest != nil {
		return rest()
	}
	return nil
}

func (c *caller) BeginParts(parts []wire.Part) (rest func() error) {
	if c.writes.Add(1); c.full == nil {
		c.frames.Add(int64(len(parts)))
		return nil
	}
	return func() error {
		select {
		case <-c.full:
			c.frames.Add(int64(len(parts)))
			return nil
		case <-c.closed:
			return net.ErrClosed
		}
	}
}

func (c *caller) ping(times int) *caller {
	for range times {
		c.incoming <- bytes.Join(protocol.Encode(0, &protocol.Ping{}), nil)
	}
	return c
}

func newCaller() *caller {
	return &caller{peer: identity.NewDevice(identity.NewRecovery()).ID(), incoming: make(chan []byte, 8), closed: make(chan struct{})}
}

// serving returns a node that serves the callers until the test ends.
func serving(t *testing.T, callers ...*caller) *Node {
	t.Helper()
	log, err := store.Open(crashfs.New(1), "store")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Open(Config{Device: identity.NewDevice(identity.NewRecovery()), Store: log})
	if err != nil {
		t.Fatal(err)
	}
	var served sync.WaitGroup
	for _, c := range callers {
		served.Go(func() { n.Serve(gate.NewPort(c)) })
	}
	t.Cleanup(func() {
		for _, c := range callers {
			_ = c.Close()
		}
		served.Wait()
		_ = log.Close()
	})
	synctest.Wait()
	return n
}

func TestFramesThatCameTogetherAreAnsweredInOneWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCaller()
		c.incoming = make(chan []byte, 5)
		n := serving(t, c)
		n.lock() // The reader takes the first, and finds the others at hand.
		c.ping(5)
		n.unlock()
		if synctest.Wait(); c.writes.Load() != 1 || c.frames.Load() != 5 {
			t.Fatalf("%d answers in %d writes", c.frames.Load(), c.writes.Load())
		}
	})
}

func TestAFullSocketHoldsUpNoOtherLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		room := make(chan struct{})
		callers := make([]*caller, 5*roundLinks)
		for i := range callers {
			if callers[i] = newCaller(); i%3 == 0 {
				callers[i].full = room
			}
		}
		n := serving(t, callers...)
		const turns = 4
		for range turns {
			n.lock()
			for _, l := range n.links {
				l.send(&protocol.Beat{})
			}
			n.unlock()
			for _, c := range callers {
				c.ping(1)
			}
			synctest.Wait()
		}
		for i, c := range callers {
			if c.full == nil && c.frames.Load() != 2*turns || c.full != nil && c.writes.Load() != 1 {
				t.Fatalf("link %d has %d frames in %d writes", i, c.frames.Load(), c.writes.Load())
			}
		}
		close(room)
		synctest.Wait()
		for i, c := range callers {
			if c.frames.Load() != 2*turns {
				t.Fatalf("with room again, link %d has %d frames", i, c.frames.Load())
			}
		}
	})
}
