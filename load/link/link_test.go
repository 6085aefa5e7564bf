package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// pairs makes connections from peer 0 to peer 1.
type pairs struct {
	*Fabric
	t        *testing.T
	from     *Port
	listener net.Listener
}

func newPairs(t *testing.T, roundTrip time.Duration, links Links) pairs {
	t.Helper()
	f := New(roundTrip, func(string) (int, bool) { return 1, true }, links)
	f.Shape(true)
	from, to := f.Port(0), f.Port(1)
	from.Open()
	to.Open()
	ln, err := to.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Partition(nil); ln.Close() })
	return pairs{f, t, from, ln}
}

func (n pairs) dial(ctx context.Context) (net.Conn, error) {
	return n.from.Dial(ctx, n.listener.Addr().String())
}

func (n pairs) keep(c net.Conn, err error) net.Conn {
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { c.Close() })
	return c
}

func (n pairs) accept() net.Conn { return n.keep(n.listener.Accept()) }

func (n pairs) connect() (dialled, accepted net.Conn) {
	return n.keep(n.dial(n.t.Context())), n.accept()
}

// withAndWithoutLinks runs a test on both kinds of connection.
func withAndWithoutLinks(t *testing.T, test func(*testing.T, Links)) {
	t.Run("without links", func(t *testing.T) { test(t, Links{}) })
	t.Run("with links", func(t *testing.T) { test(t, linked(0, fast, fast)) })
}

func write(t *testing.T, c net.Conn, data []byte) {
	t.Helper()
	if _, err := c.Write(data); err != nil {
		t.Error(err)
	}
}

func TestConnectingAndAnExchangeEachCostARoundTrip(t *testing.T) {
	withAndWithoutLinks(t, func(t *testing.T, links Links) {
		const roundTrip = 60 * time.Millisecond
		began := time.Now()
		a, b := newPairs(t, roundTrip, links).connect()
		for _, ends := range [][2]net.Conn{{a, b}, {b, a}} {
			write(t, ends[0], []byte{1})
			if _, err := io.ReadFull(ends[1], make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 2*roundTrip {
			t.Errorf("took only %v", took)
		}
	})
}

func TestDataInFlightOutlivesClose(t *testing.T) {
	withAndWithoutLinks(t, func(t *testing.T, links Links) {
		a, b := newPairs(t, 10*time.Millisecond, links).connect()
		sent := make([]byte, 3*window)
		rand.Read(sent)
		go func() {
			for rest := sent; len(rest) > 0; rest = rest[4096:] {
				write(t, a, rest[:4096])
			}
			a.Close()
		}()
		if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("got %d of %d bytes: %v", len(got), len(sent), err)
		}
	})
}

func TestAPartitionIsSilentAndLosesNothing(t *testing.T) {
	withAndWithoutLinks(t, func(t *testing.T, links Links) {
		for _, roundTrip := range []time.Duration{0, 4 * time.Millisecond} {
			f := newPairs(t, roundTrip, links)
			a, b := f.connect()
			f.Partition([]byte{0, 1})
			write(t, a, []byte("out"))
			write(t, b, []byte("back"))
			for _, c := range []net.Conn{a, b} {
				_ = c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
				if n, err := c.Read(make([]byte, 8)); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("read %d bytes across the partition: %v", n, err)
				}
				_ = c.SetReadDeadline(time.Time{})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			if _, err := f.dial(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a dial across the partition gave %v", err)
			}
			cancel()

			f.Partition(nil)
			for c, want := range map[net.Conn]string{a: "back", b: "out"} {
				got := make([]byte, len(want))
				if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
					t.Errorf("after healing, read %q: %v", got, err)
				}
			}
		}
	})
}

func TestCloseUnblocksAcrossAPartition(t *testing.T) {
	withAndWithoutLinks(t, func(t *testing.T, links Links) {
		f := newPairs(t, 0, links)
		a, b := f.connect()
		f.Partition([]byte{0, 1})
		write(t, b, []byte("held"))
		results := make(chan error)
		go func() { _, err := a.Read(make([]byte, 8)); results <- err }()
		go func() {
			var err error
			for err == nil {
				_, err = a.Write(make([]byte, window))
			}
			results <- err
		}()
		time.Sleep(20 * time.Millisecond)
		a.Close()
		for range 2 {
			if err := <-results; !errors.Is(err, net.ErrClosed) {
				t.Errorf("got %v, want a closed connection", err)
			}
		}
	})
}
