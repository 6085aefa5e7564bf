package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// linked gives the peers 0 and 1 these links. A zero value is no link.
func linked(loss float64, rates ...Rates) Links {
	return Links{Loss: loss, Of: func(peer int) (Rates, bool) {
		if peer < 0 {
			return Rates{}, false
		}
		return rates[peer], rates[peer] != Rates{}
	}}
}

var fast = Rates{Up: 1e9, Down: 1e9}

func TestAQueueIsFirstInFirstOutAndHolds100Milliseconds(t *testing.T) {
	const ms = time.Millisecond
	q, start := &queue{rate: 1e6}, time.Now()
	for _, c := range []struct {
		at             time.Duration
		bytes          int
		enters, leaves time.Duration
	}{
		{0, 60_000, 0, 60 * ms},
		{10 * ms, 1000, 10 * ms, 61 * ms},
		{10 * ms, 60_000, 21 * ms, 121 * ms},
		{500 * ms, 1000, 500 * ms, 501 * ms}, // an idle link saves nothing up
	} {
		enters, leaves := q.add(start.Add(c.at), c.bytes)
		if (enters.Sub(start)-c.enters).Abs() > time.Microsecond || (leaves.Sub(start)-c.leaves).Abs() > time.Microsecond {
			t.Errorf("%d bytes at %v enter at %v and leave at %v, want %v and %v", c.bytes, c.at, enters.Sub(start), leaves.Sub(start), c.enters, c.leaves)
		}
	}
}

func TestAllConnectionsShareTheSlowestLink(t *testing.T) {
	const size, rate = 300_000, 2e6
	for name, links := range map[string]Links{
		"the uplink":                 linked(0, Rates{Up: rate, Down: 1e9}, fast),
		"the downlink":               linked(0, fast, Rates{Up: 1e9, Down: rate}),
		"the uplink to no link":      linked(0, Rates{Up: rate, Down: 1e9}, Rates{}),
		"the downlink from no link":  linked(0, Rates{}, Rates{Up: 1e9, Down: rate}),
		"the uplink, losing packets": linked(0.05, Rates{Up: rate, Down: 1e9}, fast),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newPairs(t, 0, links)
			began := time.Now()
			var all sync.WaitGroup
			for range 3 {
				a, b := n.connect()
				sent := make([]byte, size)
				rand.Read(sent)
				all.Go(func() { write(t, a, sent); a.Close() })
				all.Go(func() {
					if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
						t.Errorf("got %d of %d bytes: %v", len(got), len(sent), err)
					}
				})
			}
			all.Wait()
			if took := time.Since(began); took.Seconds() < 3*size/rate {
				t.Errorf("took only %v", took)
			}
			if _, received := n.Carried(1); received != 3*size {
				t.Errorf("counted %d bytes", received)
			}
		})
	}
}

func TestASmallMessageWaitsBehindAnotherConnectionsData(t *testing.T) {
	n := newPairs(t, 0, linked(0, Rates{Up: 1e5, Down: 1e9}, fast))
	bulk, _ := n.connect()
	a, b := n.connect()
	began := time.Now()
	write(t, bulk, make([]byte, 20_000))
	write(t, a, []byte{1})
	if _, err := io.ReadFull(b, make([]byte, 1)); err != nil || time.Since(began) < queueTime {
		t.Errorf("it came after %v: %v", time.Since(began), err)
	}
}

func TestALostPacketStallsItsConnectionForARoundTrip(t *testing.T) {
	const roundTrip, packets = time.Second, 20_000
	a, _ := newPairs(t, 0, linked(0.01, fast, fast)).connect()
	s, stalls := a.(*shapedConn), 0
	s.meet(1, roundTrip)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent = make([]byte, packetSize)
	now := time.Now()
	for range packets {
		if _, leaves := s.cross(now); leaves.Sub(now) >= roundTrip {
			stalls++
		}
	}
	if s.unsent = nil; stalls < packets/200 || stalls > packets/50 {
		t.Errorf("%d of %d packets stalled at 1%% loss", stalls, packets)
	}
}

func TestASlowLinkBlocksTheWriterOnlyWhileLinksApply(t *testing.T) {
	n := newPairs(t, 0, linked(0, Rates{Up: 1e4, Down: 1e9}, fast))
	a, b := n.connect()
	go func() { _, _ = io.Copy(io.Discard, b) }()
	data := make([]byte, 2*defaultUnsent)
	_ = a.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := a.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v, want a timeout", err)
	}
	n.Shape(false)
	_ = a.SetWriteDeadline(time.Time{})
	write(t, a, data)
}

func TestADiallerOutsideTheFabricIsHeard(t *testing.T) {
	n := newPairs(t, 0, linked(0, fast, fast))
	a, err := net.Dial("tcp", n.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	write(t, a, []byte("hello"))
	a.Close()
	if got, err := io.ReadAll(n.accept()); err != nil || string(got) != "hello" {
		t.Errorf("read %q: %v", got, err)
	}
}

func TestOneSlowDialIsNotTakenForTheRoundTrip(t *testing.T) {
	n := &New(0, nil, Links{}).nearness
	n.note("192.0.2.1:1", 40*time.Millisecond)
	n.note("192.0.2.2:1", time.Millisecond)
	if got := n.note("192.0.2.1:2", time.Second); got != 40*time.Millisecond {
		t.Errorf("a loss would stall for %v", got)
	}
}
