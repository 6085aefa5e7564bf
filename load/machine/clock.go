package machine

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"harborline/internal/base/await"
	"harborline/load/report"
)

const (
	// A time request and its answer have the same size, so the service amplifies nothing.
	clockPacket = 16
	// clockSamples is how many answers make a measurement; the quickest counts.
	clockSamples = 16
	// clockPatience is how long a machine waits for the first one to come up.
	clockPatience = 60 * time.Second
	clockTimeout  = 2 * time.Second
)

// clock keeps the time of a run, which is the first machine's. Machines differ
// by more than the latencies being measured, so each measures its offset. All
// that one machine can ask of another is the time.
type clock struct {
	socket net.PacketConn
	// origin anchors the time to the monotonic clock, so that it ignores steps of the wall clock.
	origin time.Time
	offset atomic.Int64
	// askedAt is when another machine last asked for the time, counted from origin.
	askedAt atomic.Int64
}

func newClock(listen string) (*clock, error) {
	socket, err := net.ListenPacket("udp4", listen)
	if err != nil {
		return nil, fmt.Errorf("listen for time requests (is another run using --port?): %w", err)
	}
	c := &clock{socket: socket, origin: time.Now()}
	go c.serve()
	return c, nil
}

func (c *clock) now() time.Time {
	return c.origin.Add(time.Since(c.origin) + time.Duration(c.offset.Load())).Round(0)
}

// local returns the moment, on this machine's monotonic clock, of a time of the run.
func (c *clock) local(t time.Time) time.Time { return time.Now().Add(t.Sub(c.now())) }

func (c *clock) serve() {
	packet := make([]byte, clockPacket)
	for {
		n, from, err := c.socket.ReadFrom(packet)
		if err != nil {
			return
		}
		if n == clockPacket {
			c.askedAt.Store(int64(time.Since(c.origin)))
			binary.BigEndian.PutUint64(packet[8:], uint64(c.now().UnixNano()))
			_, _ = c.socket.WriteTo(packet, from) // the asker repeats a request that gets no answer
		}
	}
}

// compare measures by how much the clock at an address is ahead of this one.
func (c *clock) compare(ctx context.Context, address string, patience time.Duration) (best report.Clock, err error) {
	socket, err := net.Dial("udp4", address)
	if err != nil {
		return best, err
	}
	defer socket.Close()
	packet, answers := make([]byte, clockPacket), 0
	for deadline := time.Now().Add(patience); answers < clockSamples && time.Now().Before(deadline) && ctx.Err() == nil; {
		binary.BigEndian.PutUint64(packet, uint64(c.now().UnixNano()))
		if err = socket.SetDeadline(time.Now().Add(clockTimeout)); err == nil {
			_, err = socket.Write(packet)
		}
		if err == nil {
			_, err = socket.Read(packet)
		}
		if err != nil {
			_ = await.Sleep(ctx, probeEvery) // the loop ends with ctx
			continue
		}
		sent, theirs := time.Unix(0, int64(binary.BigEndian.Uint64(packet))), time.Unix(0, int64(binary.BigEndian.Uint64(packet[8:])))
		if trip := c.now().Sub(sent); answers == 0 || trip < best.RoundTrip {
			best = report.Clock{RoundTrip: trip, Offset: theirs.Sub(sent.Add(trip / 2))}
		}
		answers++
	}
	if answers == 0 {
		return best, fmt.Errorf("no answer from %s: %w", address, err)
	}
	return best, nil
}

// setClock adopts the first machine's time.
func (m *machine) setClock(ctx context.Context) {
	if m.Index == 0 {
		return
	}
	address, _ := m.layout.Clock(0)
	measured, err := m.clock.compare(ctx, address, clockPatience)
	if err != nil {
		m.note("this machine's clock was not corrected: %v", err)
		return
	}
	m.summary.Clock = measured
	m.clock.offset.Store(int64(measured.Offset))
}

// checkClock measures, after the load, how far this clock is from that of a distant machine.
func (m *machine) checkClock(ctx context.Context) {
	if other := (m.Index + len(m.Hosts)/2) % len(m.Hosts); other != m.Index {
		address, _ := m.layout.Clock(other)
		if measured, err := m.clock.compare(ctx, address, 2*clockTimeout); err == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.summary.ClockAfter = measured
		}
	}
}
