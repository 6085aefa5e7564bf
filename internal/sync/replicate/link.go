package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// Link is one connection to another peer. It carries a channel for each space
// that the side that dialled has opened.
type Link struct {
	n      *Node
	port   *gate.Port
	peer   identity.DeviceID
	dialed bool
	// chain says whose device dialled in.
	chain  identity.Chain
	since  time.Time
	closed bool

	channels    map[protocol.Channel]*channel
	lastChannel protocol.Channel
	// unattached are channels for spaces that this node does not have.
	unattached map[authority.SpaceID]*channel
	strange    strangeLoad
	usedAt     time.Time

	// control and answers wait to be sent on channel 0.
	control []protocol.Message
	answers []answer
	public  *protocol.Public
	// closing are channels whose Close must go out before the same space is opened again.
	closing []protocol.Channel
	// ready are the channels that may have something to send.
	ready []*channel
	// laden are those that wait for a turn, in the order of queue.
	laden      []*channel
	queue      uplink.Queue
	path       uplink.Sender
	unfinished [laneCount - liveLane]unfinished
	// flying are the items that a Ping follows whose Pong has not come.
	flying []flown

	heldBytes   int
	parkedBytes int
	pumpNow     await.Bell
	// flushAt is set while unhurried messages wait.
	flushAt time.Time

	renewal renewal

	sentAt, heardAt time.Time
	received        uint64
	// pingWanted is set while a Ping waits to be written, and echoAt is when the last Pong came.
	pingWanted bool
	echoAt     time.Time
	// pongBy is set while the link is being tested.
	pingedAt, pongBy time.Time
	// beforePong is the bytes that had arrived when the Pong was last missed.
	beforePong uint64
	// patience is the share of the usual silence after which this link is pinged.
	patience float64
	stalled  bool
	// wellSince is when the link last recovered, or began.
	wellSince time.Time
	// roundTrip is a running average of the time to an answer, and leastTrip the shortest.
	roundTrip, leastTrip time.Duration
}

// Attach starts using a connection. The caller must feed its frames to Receive,
// call Pump whenever there may be something to send, and in the end Close it.
func (n *Node) Attach(port *gate.Port, dialed bool) *Link {
	n.lock()
	defer n.unlock()
	l := &Link{n: n, port: port, peer: port.Peer(), dialed: dialed, pumpNow: await.NewBell(),
		since: n.now, usedAt: n.now, sentAt: n.now, heardAt: n.now, wellSince: n.now, patience: 1 - n.jitter.Float64()/2}
	l.path.Wake = l.pumpNow.Ring
	port.Consult(facts{l})
	n.links = append(n.links, l)
	if dialed {
		l.send(&protocol.Hello{Chain: n.cfg.Device.Chain().Marshal()})
		if r := n.remote(l.peer); r.dialing {
			l.roundTrip = n.now.Sub(r.at) / 2 // Until it is measured: a dial takes two.
		}
		n.connected(l)
	}
	if n.closed || l.peer == n.self {
		l.detach()
	}
	return l
}

// Close ends the connection. It is harmless to call it again.
func (l *Link) Close() {
	l.n.lock()
	defer l.n.unlock()
	l.detach()
}

func (l *Link) detach() {
	if l.closed {
		return
	}
	n := l.n
	l.closed = true
	l.port.Close()
	l.pumpNow.Ring()
	n.links = remove(n.links, l)
	n.uplink.Leave(&l.path)
	for _, c := range l.sortedChannels() {
		c.detach()
	}
	if l.dialed {
		n.disconnected(l)
	}
	n.fetches.changed.fire()
}

func remove[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

func (l *Link) sortedChannels() []*channel {
	list := make([]*channel, 0, len(l.channels))
	for _, c := range l.channels {
		list = append(list, c)
	}
	slices.SortFunc(list, func(a, b *channel) int { return int(a.number) - int(b.number) })
	return list
}

// send queues a message on channel 0.
func (l *Link) send(m protocol.Message) {
	if len(l.control) >= maxControl {
		l.port.Close()
		return
	}
	l.control = append(l.control, m)
	l.pumpNow.Ring()
}

// resume asks again, after this process was stopped for a while, what the other end has now.
func (l *Link) resume() {
	l.heardAt, l.pongBy, l.renewal.askedAt = l.n.now, time.Time{}, time.Time{}
	l.ping(routinePingWait)
	for _, c := range l.sortedChannels() {
		if c.space != nil && c.matters() {
			c.compareAfresh()
			l.renew(0)
		}
	}
}

// sendSoon lets what is queued wait for other traffic to go with, but not for long.
func (l *Link) sendSoon(within time.Duration) {
	// Deadlines fall on a common grid, so that one look at the links serves many.
	l.flushAt = earlier(l.flushAt, l.n.now.Add(within).Truncate(flushGrid))
	l.lookAt(l.flushAt)
}
