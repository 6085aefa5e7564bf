package link

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// shapedConn is a connection of a peer that has a link.
//
// What is written waits in unsent, as in a socket's buffer, until the uplink's
// queue has room, and then becomes a segment of the conn that is due when it has
// crossed. What the socket receives goes through the downlink's queue at once,
// whether or not the peer is reading. The conn's lock guards all fields.
type shapedConn struct {
	*conn
	maxUnsent int
	unsent    []byte
	// resume is when the last piece enters the queue, so that the next may follow.
	resume time.Time
	feeder *time.Timer
	ended  bool
	// pace stands for the other end's downlink. No TCP sender gets further ahead of
	// that than its queue, but the buffers of a loopback socket would let it.
	pace      *queue
	roundTrip time.Duration

	arriving []segment
	unread   int
	readErr  error
}

// greeting is what the end that dials tells a shaped end ahead of the peer's own
// bytes. Those start with a TLS record, and so never with greetingMark.
type greeting struct {
	Mark      byte
	Peer      int32
	RoundTrip time.Duration
}

const greetingMark = 0xff

func newShapedConn(c *conn) *shapedConn {
	s := &shapedConn{conn: c, maxUnsent: unsentLimit(c.Conn), pace: &queue{}, roundTrip: 2 * c.port.fabric.delay}
	c.drained = s.feed
	return s
}

// meet notes who is at the other end, and how far away.
func (s *shapedConn) meet(peer int, roundTrip time.Duration) {
	rates, _ := s.port.fabric.links.Of(peer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace, s.roundTrip = &queue{rate: rates.Down}, roundTrip
}

func (s *shapedConn) Write(p []byte) (written int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for written < len(p) && err == nil {
		switch room := s.maxUnsent - len(s.unsent); {
		case s.closed:
			err = net.ErrClosed
		case s.failed != nil:
			err = s.failed
		case room <= 0:
			err = s.wait(nil, s.writeDeadline)
		default:
			n := min(room, len(p)-written)
			s.unsent = append(s.unsent, p[written:written+n]...)
			written += n
			s.feed()
		}
	}
	return written, err
}

// feed moves unsent bytes into the uplink's queue for as long as it has room.
func (s *shapedConn) feed() {
	defer s.notify()
	for now := time.Now(); len(s.unsent) > 0 && s.failed == nil; {
		if s.inFlight >= window+s.port.line.up.holds() || len(s.queue) > 0 && now.Sub(s.queue[0].due) > stuckAfter {
			return // the conn calls again when it has delivered something
		}
		if now.Before(s.resume) {
			s.feedAt(s.resume)
			return
		}
		n, leaves := s.cross(now)
		s.send(s.unsent[:n:n], leaves)
		s.unsent = s.unsent[n:]
	}
	s.unsent = nil
	if s.closed && !s.ended {
		s.ended = true
		s.send(nil, time.Now())
	}
}

func (s *shapedConn) feedAt(t time.Time) {
	if s.feeder != nil {
		s.feeder.Reset(time.Until(t))
		return
	}
	s.feeder = time.AfterFunc(time.Until(t), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.feed()
	})
}

// cross puts the next piece on the uplink, and returns its size and when it has left.
func (s *shapedConn) cross(now time.Time) (n int, leaves time.Time) {
	fabric, up := s.port.fabric, &s.port.line.up
	if !fabric.shaping.Load() {
		return len(s.unsent), now
	}
	n = up.piece(now, len(s.unsent))
	enters, leaves := up.add(now, n)
	paced, _ := s.pace.add(now, n)
	s.resume = later(enters, paced)
	// The sender learns of a loss a round trip later, and the copy queues again. What follows waits behind it.
	for lost := n; fabric.links.loses(lost); lost = min(n, packetSize) {
		_, again := up.add(now, min(n, packetSize))
		leaves = leaves.Add(s.roundTrip + again.Sub(now))
	}
	return n, leaves
}

// fill reads the socket until it ends.
func (s *shapedConn) fill(accepted bool) {
	var data []byte
	var err error
	if accepted {
		data, err = s.readGreeting()
	}
	for size := packetSize; s.arrive(data) && err == nil; {
		// An idle connection keeps only a small buffer.
		var n int
		buffer := make([]byte, size)
		if n, err = s.Conn.Read(buffer); n == size {
			size = min(4*size, maxPiece)
		} else {
			size = packetSize
		}
		data = buffer[:n]
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readErr = cmp.Or(err, net.ErrClosed)
	s.notify()
}

// readGreeting returns the first byte if it is the peer's own, as from a dialler outside the fabric.
func (s *shapedConn) readGreeting() ([]byte, error) {
	var g greeting
	raw := make([]byte, binary.Size(g))
	if n, err := io.ReadFull(s.Conn, raw[:1]); err != nil || raw[0] != greetingMark {
		return raw[:n], err
	}
	if _, err := io.ReadFull(s.Conn, raw[1:]); err != nil {
		return nil, err
	}
	_, err := binary.Decode(raw, binary.BigEndian, &g)
	s.meet(int(g.Peer), g.RoundTrip)
	return nil, err
}

// arrive passes data through any partition and the downlink's queue. It reports whether the connection is still open.
func (s *shapedConn) arrive(data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	down := &s.port.line.down
	for enters := time.Now(); !s.closed; {
		// The waits end early at any change, and their errors show in the next round.
		now := time.Now()
		if over := s.blocked(); over != nil || s.unread >= window+down.holds() {
			_ = s.wait(over, time.Time{})
			continue
		}
		if now.Before(enters) {
			_ = s.wait(nil, enters)
			continue
		}
		if len(data) == 0 {
			return true
		}
		n, leaves := len(data), now
		if s.port.fabric.shaping.Load() {
			n = down.piece(now, n)
			enters, leaves = down.add(now, n)
		}
		s.arriving, s.unread, data = append(s.arriving, segment{leaves, data[:n]}), s.unread+n, data[n:]
		if len(s.arriving) == 1 {
			s.notify()
		}
	}
	return false
}

func (s *shapedConn) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		now, until := time.Now(), s.readDeadline
		switch {
		case s.closed:
			return 0, net.ErrClosed
		case !until.IsZero() && !now.Before(until):
			return 0, os.ErrDeadlineExceeded
		case len(s.arriving) == 0 && s.readErr != nil:
			return 0, s.readErr
		case len(s.arriving) == 0:
		case !now.Before(s.arriving[0].due):
			return s.take(p, now), nil
		case until.IsZero() || s.arriving[0].due.Before(until):
			until = s.arriving[0].due
		}
		_ = s.wait(nil, until) // the next round tells why it ended
	}
}

// take copies out what has crossed the downlink.
func (s *shapedConn) take(p []byte, now time.Time) (n int) {
	if s.unread >= window {
		s.notify()
	}
	for n < len(p) && len(s.arriving) > 0 && !now.Before(s.arriving[0].due) {
		first := &s.arriving[0]
		copied := copy(p[n:], first.data)
		if n, first.data = n+copied, first.data[copied:]; len(first.data) == 0 {
			*first, s.arriving = segment{}, s.arriving[1:]
		}
	}
	s.unread -= n
	s.port.count(n)
	return n
}

// Close returns at once. The other end learns of it after what was written.
func (s *shapedConn) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	err := s.linger()
	s.feed()
	return err
}

func (s *shapedConn) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline leaves the socket alone, since only fill reads it.
func (s *shapedConn) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setDeadline(&s.readDeadline, t)
}
