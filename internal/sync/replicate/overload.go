package replicate

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A host that is given a space's writes faster than it can pass them on says so. Each writer then keeps
// its new versions on its own disk, and sends only one now and then, until the host has caught up.

var errOverloaded = errors.New("the space's host is overloaded, so writes wait on this device and are sent as it catches up")

// inspectOverload judges by the readers that wait for the uplink, or that cannot keep up. One with a slow link of its own costs the others nothing.
func (s *space) inspectOverload(capacity float64) {
	n := s.n
	bytes := 0
	for _, c := range s.channels {
		if c.link.writer.path.Waiting() {
			bytes += c.queue.liveBytes()
		}
	}
	if s.overloaded || capacity > 0 && float64(bytes) >= capacity*tickEvery.Seconds() { // It will still be behind at the next look.
		s.lateUntil = n.now.Add(tickEvery + lateLasts)
	}
	limit := overloadedAt
	if s.overloaded {
		limit = relievedAt
	}
	if overloaded := capacity > 0 && float64(bytes) >= capacity*limit.Seconds() || s.outrunsReaders(); overloaded != s.overloaded {
		s.overloaded = overloaded
		s.wakeChannels()
	}
}

// outrunsReaders reports whether most of a host's readers are far behind, by its feed or by their own word. A few people cannot bring that about.
func (s *space) outrunsReaders() bool {
	readers, behind := 0, 0
	var people map[identity.PersonID]bool
	for _, c := range s.channels {
		if !c.feed.isReader() {
			continue
		}
		if readers++; !c.follower.behind() && (!c.link.liveness.delayed || s.n.now.Sub(c.link.liveness.echoAt) >= freshness.LagAfter) {
			continue
		}
		if chain, known := s.graph.ChainOf(c.link.peer); known {
			put(&people, chain.Person(), true)
			behind++
		}
	}
	return len(people) >= manyBehind && 2*behind > readers
}

// pushBack holds a writer's versions back from a host that is overloaded.
type pushBack struct {
	channel *channel
	// until is when the next version may go.
	until time.Time
}

// asked reports whether the other end has asked this device to hold its writes.
func (p *pushBack) asked() bool {
	c := p.channel
	return c.host && !c.space.host && c.theirs&protocol.Overloaded != 0
}

// mayBeHeld reports whether an item belongs in largeLane, where it can wait without holding up keys and notes.
func (p *pushBack) mayBeHeld(o *outgoing) bool {
	return o.entry != nil && o.entry.kind.Carried() && p.asked()
}

// holds reports whether the version at the head of largeLane must wait for its host.
func (p *pushBack) holds(o *outgoing) bool {
	return p.mayBeHeld(o) && p.channel.link.writer.offsetOf(largeLane, o) == 0 && p.channel.link.n.now.Before(p.until)
}

// noteRelease follows the sending of a version. A large one stands for several small ones.
func (p *pushBack) noteRelease(o *outgoing) {
	if p.mayBeHeld(o) {
		p.until = p.channel.link.n.now.Add(heldWriteEvery * time.Duration(1+o.size()/markedWriteBytes/2))
	}
}

// inspect looks again at a channel whose writes are held.
func (p *pushBack) inspect() {
	c := p.channel
	if !c.queue.laden && slices.ContainsFunc(c.queue.lanes[largeLane], p.mayBeHeld) {
		c.wake()
	}
}
