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

// pair connects peer 0 to peer 1.
func pair(t *testing.T, roundTrip time.Duration) (f *Fabric, dial func(context.Context) (net.Conn, error), dialled, accepted net.Conn) {
	t.Helper()
	f = New(roundTrip, func(string) (int, bool) { return 1, true })
	from, to := f.Port(0), f.Port(1)
	from.Open()
	to.Open()
	ln, err := to.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dial = func(ctx context.Context) (net.Conn, error) { return from.Dial(ctx, ln.Addr().String()) }
	if dialled, err = dial(t.Context()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = ln.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Partition(nil); ln.Close(); dialled.Close(); accepted.Close() })
	return f, dial, dialled, accepted
}

func write(t *testing.T, c net.Conn, data []byte) {
	t.Helper()
	if _, err := c.Write(data); err != nil {
		t.Error(err)
	}
}

func TestConnectingAndAnExchangeEachCostARoundTrip(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	began := time.Now()
	_, _, a, b := pair(t, roundTrip)
	for _, ends := range [][2]net.Conn{{a, b}, {b, a}} {
		write(t, ends[0], []byte{1})
		if _, err := io.ReadFull(ends[1], make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 2*roundTrip {
		t.Errorf("took only %v", took)
	}
}

func TestDataInFlightOutlivesClose(t *testing.T) {
	_, _, a, b := pair(t, 10*time.Millisecond)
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
}

func TestAPartitionIsSilentAndLosesNothing(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 4 * time.Millisecond} {
		f, dial, a, b := pair(t, roundTrip)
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
		if _, err := dial(ctx); !errors.Is(err, context.DeadlineExceeded) {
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
}

func TestCloseUnblocksAcrossAPartition(t *testing.T) {
	f, _, a, b := pair(t, 0)
	f.Partition([]byte{0, 1})
	write(t, b, []byte("held"))
	write(t, a, make([]byte, window))
	results := make(chan error)
	go func() { _, err := a.Read(make([]byte, 8)); results <- err }()
	go func() { _, err := a.Write([]byte{1}); results <- err }()
	time.Sleep(20 * time.Millisecond)
	a.Close()
	for range 2 {
		if err := <-results; !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v, want a closed connection", err)
		}
	}
}
