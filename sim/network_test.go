package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/replicate"
)

// network carries frames as TCP would: in order, late when packets are lost, and
// not at all while the way is cut.
type network struct {
	w     *world
	delay time.Duration // one way
	// loss is the share of writes that need a retransmission.
	loss float64
	// cut has the pairs, from and to, between which nothing gets through.
	cut map[[2]*peer]bool
	// apart, if set, picks pairs that cannot connect, whatever is healed.
	apart func(a, b *peer) bool
	// withhold, if set, picks frames that are never sent, as if they were stuck in a long queue.
	withhold func(from *end, frame []byte) bool
	// writes counts the writes to all sockets.
	writes uint64
}

// packet is some bytes on a connection, and the frame that they complete, if any. One of no size closes it.
type packet struct {
	size  int
	frame []byte
}

// end is one end of a connection, and a gate.Transport.
type end struct {
	owner *peer
	other *end
	link  *replicate.Link
	// outbound is on its way to the other end.
	outbound []packet
	// withheld says for each slot whether the frame under way in it is.
	withheld [wire.Slots]bool
	// joined has for each slot the last frame that went in parts.
	joined   [wire.Slots][]byte
	arriveAt time.Time
	retrying bool
	received uint64
	closed   bool
	// deaf is set on an end that takes nothing in, so that the other's writes block.
	deaf bool
	// narrow is set on an end that writes only when the test pumps it.
	narrow bool
	// acknowledgedAt is when this end learns that the last packet has arrived, and stuck is set once a frame has been withheld.
	acknowledgedAt time.Time
	stuck          bool
}

func (e *end) Peer() identity.DeviceID  { return e.other.owner.id }
func (e *end) Received() uint64         { return e.received }
func (*end) ReadFrame() ([]byte, error) { return nil, io.EOF }

// Delivered is true only once an acknowledgement could have come back. TCP delays one for 40 ms.
func (e *end) Delivered() bool {
	w := e.owner.w
	return len(e.outbound) == 0 && !e.stuck && !w.now.Before(e.acknowledgedAt) && !w.net.cut[[2]*peer{e.other.owner, e.owner}]
}

func (e *end) WriteFrames([][][]byte) error { return errors.ErrUnsupported }

func (e *end) WriteParts(parts []wire.Part) error {
	if e.closed {
		return io.ErrClosedPipe
	}
	e.owner.w.net.writes++
	for _, part := range parts {
		frame := e.join(part)
		withheld := e.withheld[part.Slot]
		if part.From == 0 {
			withhold := e.owner.w.net.withhold
			if withheld = withhold != nil && withhold(e, frame); !part.Last() {
				e.withheld[part.Slot] = withheld
			}
		}
		switch {
		case withheld:
			e.stuck = true
			continue
		case part.From == 0:
			e.owner.sent(e.other.owner, frame)
		default:
			e.owner.sentMore(e.other.owner, frame)
		}
		if !part.Last() {
			frame = nil
		}
		e.carry(packet{part.To - part.From, frame})
	}
	return nil
}

// join returns the whole frame of a part, and copies it only once for all its parts.
func (e *end) join(part wire.Part) []byte {
	frame := e.joined[part.Slot]
	rest, same := frame, part.From > 0
	for _, piece := range part.Frame {
		if same {
			rest, same = bytes.CutPrefix(rest, piece)
		}
	}
	if !same || len(rest) > 0 {
		frame = bytes.Join(part.Frame, nil)
	}
	if !part.Last() {
		e.joined[part.Slot] = frame
	}
	return frame
}

func (e *end) Close() error {
	if !e.closed {
		e.closed = true
		e.transmit(nil)
		e.owner.later(0, func() { e.link.Close() })
	}
	return nil
}

func (e *end) transmit(frame []byte) { e.carry(packet{len(frame), frame}) }

func (e *end) carry(p packet) {
	w := e.owner.w
	delay := w.net.delay + drawBetween(w.traffic, 0, w.net.delay/10) + time.Duration(p.size)*10*time.Nanosecond
	delay += e.cross(p.size)
	if w.traffic.Float64() < w.net.loss {
		delay += drawBetween(w.traffic, 200*time.Millisecond, 600*time.Millisecond)
	}
	if at := w.now.Add(delay); at.After(e.arriveAt) {
		e.arriveAt = at
	}
	e.outbound = append(e.outbound, p)
	w.after(e.arriveAt.Sub(w.now), func() { e.deliver(1) })
}

// deliver hands over the next few frames, or keeps trying to while the way is cut.
func (e *end) deliver(frames int) {
	w, to := e.owner.w, e.other
	if e.retrying || len(e.outbound) == 0 {
		return
	}
	if w.net.cut[[2]*peer{e.owner, to.owner}] || to.owner.paused || to.deaf {
		e.retrying = !e.closed || !to.closed
		if e.retrying {
			w.after(500*time.Millisecond, func() { e.retrying = false; e.deliver(len(e.outbound)) })
		}
		return
	}
	for ; frames > 0 && len(e.outbound) > 0; frames-- {
		p := e.outbound[0]
		e.outbound, e.acknowledgedAt = e.outbound[1:], w.now.Add(w.net.delay+40*time.Millisecond)
		switch {
		case to.link == nil && p.size > 0: // Its machine has crashed, and answers with a reset.
			to.transmit(nil)
		case to.closed || to.link == nil:
		case p.size == 0:
			to.link.Close()
		case p.frame == nil:
			to.received += uint64(p.size)
		default:
			to.received += uint64(p.size)
			if err := to.link.Receive(p.frame); err != nil {
				to.owner.refused(e.owner, err)
				to.link.Close()
			}
		}
	}
	to.owner.settle()
}

func (n *network) dial(from, to *peer) {
	w := n.w
	from.dials++
	reachable := to != nil && !to.paused && !n.cut[[2]*peer{from, to}] && !n.cut[[2]*peer{to, from}] &&
		(n.apart == nil || !n.apart(from, to) && !n.apart(to, from))
	if !reachable {
		from.later(5*time.Second, func() { from.node.DialFailed(to.id) })
		return
	}
	from.later(4*(n.delay+from.uplink.delay+to.uplink.delay), func() {
		if to.node == nil || to.paused || (to.hidden && !to.community) {
			from.node.DialFailed(to.id)
			return
		}
		near, far := &end{owner: from}, &end{owner: to}
		near.other, far.other = far, near
		near.link, far.link = from.node.Attach(gate.NewPort(near), true), to.node.Attach(gate.NewPort(far), false)
		from.ends, to.ends = append(from.ends, near), append(to.ends, far)
		w.logf("%s connects to %s", from.name, to.name)
		w.after(0, to.settle)
	})
}

// split cuts a side off from everyone else, both ways.
func (n *network) split(side ...*peer) {
	inside := map[*peer]bool{}
	for _, p := range side {
		inside[p] = true
	}
	for _, a := range n.w.peers {
		for _, b := range n.w.peers {
			if inside[a] != inside[b] {
				n.cut[[2]*peer{a, b}] = true
			}
		}
	}
	n.w.logf("split off %v", side)
}

func (n *network) heal() {
	clear(n.cut)
	n.w.logf("heal")
}

func (p *peer) String() string { return p.name }

func describe(m any) string { return fmt.Sprintf("%T", m)[len("*protocol."):] }
