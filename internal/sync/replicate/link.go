package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/agenda"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/carry"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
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
	ready       []*channel
	parkedBytes int
	pumpNow     pumpBell
	// flushAt is set while unhurried messages wait.
	flushAt  time.Time
	nextLook *agenda.Slot[*Link]
	// turnsUntil is how long its channels keep their turns to go first, for the news that it has brought.
	turnsUntil time.Time
	// broughtRecords is set from when it adds some to a graph until that message has been dealt with.
	broughtRecords bool

	// pieces belongs to the goroutine that reads.
	pieces carry.Assembler

	writer   writer
	renewal  renewal
	liveness liveness
	heart    heart
}

// Attach starts using a connection. The caller must feed its frames to Receive,
// call Pump whenever there may be something to send, and in the end Close it.
func (n *Node) Attach(port *gate.Port, dialed bool) *Link {
	n.lock()
	defer n.unlock()
	l := &Link{n: n, port: port, peer: port.Peer(), dialed: dialed, since: n.now, usedAt: n.now}
	l.writer.link, l.renewal.link, l.heart.link, l.nextLook = l, l, l, n.watch.looks.NewSlot(l)
	l.liveness = liveness{link: l, sentAt: n.now, heardAt: n.now, wellSince: n.now, patience: 1 - n.jitter.Float64()/2}
	l.pumpNow.link = l
	l.writer.path.Wake = l.pumpNow.Ring
	port.Consult(facts{l})
	n.links = append(n.links, l)
	if dialed {
		l.send(&protocol.Hello{Chain: n.cfg.Device.Chain().Marshal()})
		if r := n.dialer.remote(l.peer); r.dialing {
			l.liveness.roundTrip = n.now.Sub(r.at) / 2 // Until it is measured: a dial takes two.
		}
		n.dialer.connected(l)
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
	l.nextLook.Cancel()
	l.port.Close()
	l.pumpNow.Ring()
	n.links = collect.Remove(n.links, l)
	n.uplink.Leave(&l.writer.path)
	for _, c := range l.sortedChannels() {
		c.detach()
	}
	if l.dialed {
		n.dialer.disconnected(l)
	}
	n.fetches.changed.fire()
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

// sendSoon lets what is queued wait for other traffic to go with, but not for long.
func (l *Link) sendSoon(within time.Duration) {
	// Deadlines fall on a common grid, so that one look at the links serves many.
	l.flushAt = pace.Earlier(l.flushAt, l.n.now.Add(within).Truncate(flushGrid))
	l.bookLook()
}
