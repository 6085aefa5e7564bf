package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"
)

// shapedConn is a connection of a peer that has a link.
//
// What is written waits in unsent, as in a socket's buffer, until the uplink's
// queue has room. If the other end has a link too, it is then stamped and sent at
// once. Otherwise it becomes a segment of the conn that is due when it has crossed.
// What the socket receives goes through the downlink. The conn's lock guards all fields.
type shapedConn struct {
	*conn
	inbound
	maxUnsent int
	unsent    []byte
	// resume is when the last piece enters the queue, so that the next may follow.
	resume time.Time
	feeder *time.Timer
	ended  bool
	// pace stands for the other end's downlink. No TCP sender gets further ahead of
	// that than its queue, but the buffers of a loopback socket would let it.
	// It is nil until the other end is known.
	pace      *queue
	roundTrip time.Duration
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
	s := &shapedConn{conn: c, maxUnsent: unsentLimit(c.Conn), inbound: inbound{alarm: time.NewTimer(0)}}
	c.drained = s.feed
	return s
}

// meet notes who is at the other end, and how far away.
func (s *shapedConn) meet(peer int, roundTrip time.Duration) {
	rates, shaped := s.port.fabric.links.Of(peer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace, s.roundTrip, s.stamped = &queue{rate: rates.Down}, roundTrip, shaped
	s.feed()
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
			s.offer(p[written : written+n])
			written += n
		}
	}
	return written, err
}

// TryWrite takes what there is room for.
func (s *shapedConn) TryWrite(p []byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := min(s.maxUnsent-len(s.unsent), len(p))
	if s.closed || s.failed != nil || n <= 0 {
		return 0
	}
	s.offer(p[:n])
	return n
}

// offer adds to what is unsent. It copies only what has to wait.
func (s *shapedConn) offer(data []byte) {
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, data...)
		s.feed()
		return
	}
	s.unsent = data
	s.feed()
	s.unsent = bytes.Clone(s.unsent)
}

// feed moves unsent bytes into the uplink's queue for as long as it has room.
func (s *shapedConn) feed() {
	defer s.notify()
	if s.pace == nil {
		return // meet calls again
	}
	batch, now, delay := batches.Get().(*[]byte), time.Now(), s.port.fabric.delay
	defer batches.Put(batch)
	for *batch = (*batch)[:0]; len(s.unsent) > 0 && s.failed == nil && s.mayFeed(now); {
		n, leaves := s.cross(now)
		if s.stamped {
			*batch = appendStamped(*batch, s.unsent[:n], leaves.Sub(now)+delay)
			s.port.line.sent.Add(int64(n))
		} else {
			s.send(bytes.Clone(s.unsent[:n]), leaves.Add(delay))
		}
		s.unsent = s.unsent[n:]
	}
	s.sendNow(*batch, now)
	if len(s.unsent) > 0 && s.failed == nil {
		return
	}
	s.unsent = nil
	if s.closed && !s.ended {
		s.ended = true
		s.send(nil, now.Add(delay))
	}
}

var batches = sync.Pool{New: func() any { return new([]byte) }}

// mayFeed reports whether another piece may enter the uplink's queue. If not, feed will be called again.
func (s *shapedConn) mayFeed(now time.Time) bool {
	if s.inFlight >= window+s.port.line.up.holds() || len(s.queue) > 0 && now.Sub(s.queue[0].due) > stuckAfter {
		return false // until the conn has delivered something
	}
	if now.Before(s.resume) {
		s.feedAt(s.resume.Add(feedSlack))
		return false
	}
	return true
}

// sendNow writes to the socket without waiting, and leaves to the conn what has to wait.
func (s *shapedConn) sendNow(data []byte, now time.Time) {
	if len(data) > 0 && !s.pumping && s.blocked() == nil {
		data = data[writeNow(s.Conn, data):]
	}
	if len(data) > 0 {
		s.send(bytes.Clone(data), now)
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

// readGreeting returns the first byte if it is the peer's own, as from a dialler outside the fabric.
func (s *shapedConn) readGreeting() ([]byte, error) {
	g := greeting{Peer: -1, RoundTrip: 2 * s.port.fabric.delay}
	defer func() { s.meet(int(g.Peer), g.RoundTrip) }()
	raw := make([]byte, binary.Size(g))
	if n, err := io.ReadFull(s.Conn, raw[:1]); err != nil || raw[0] != greetingMark {
		return raw[:n], err
	}
	if _, err := io.ReadFull(s.Conn, raw[1:]); err != nil {
		return nil, err
	}
	_, err := binary.Decode(raw, binary.BigEndian, &g)
	return nil, err
}

// Close returns at once. The other end learns of it after what was written.
func (s *shapedConn) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	s.port.line.down.drop(&s.flow)
	s.alarm.Reset(0)
	err := s.linger()
	s.feed()
	return err
}
