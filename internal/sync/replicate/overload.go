package replicate

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A host that is given a space's writes faster than it can pass them on says so. Each writer then keeps
// its new versions on its own disk, and sends only one now and then, until the host has caught up.

const (
	// A host is overloaded from when a space's live writes would take overloadedAt to leave its uplink, until they would take relievedAt.
	overloadedAt = 4 * time.Second
	relievedAt   = 2 * time.Second
	// heldWriteEvery is how often a writer sends a small version all the same, so that someone who is typing is still saved.
	heldWriteEvery = 2 * time.Second
)

var errOverloaded = errors.New("the space's host is overloaded, so writes wait on this device and are sent as it catches up")

// inspectOverload judges by the readers that wait for the uplink. One with a slow link of its own costs the others nothing.
func (n *Node) inspectOverload() {
	capacity := n.uplink.Load(n.now).Capacity
	for _, s := range n.order {
		if !s.host {
			continue
		}
		bytes := 0
		for _, c := range s.channels {
			if c.link.path.Waiting() {
				bytes += c.liveBytes()
			}
		}
		limit := overloadedAt
		if s.overloaded {
			limit = relievedAt
		}
		if overloaded := capacity > 0 && float64(bytes) >= capacity*limit.Seconds(); overloaded != s.overloaded {
			s.overloaded = overloaded
			s.stir()
		}
	}
}

func (c *channel) liveBytes() (bytes int) {
	for _, queue := range c.lanes[liveLane:storedLane] {
		for _, o := range queue {
			bytes += o.size()
		}
	}
	return bytes
}

// pushedBack reports whether the other end has asked this device to hold its writes.
func (c *channel) pushedBack() bool {
	return c.host && !c.space.host && c.theirs&protocol.Overloaded != 0
}

// mayBeHeld reports whether an item belongs in largeLane, where it can wait without holding up keys and notes.
func (c *channel) mayBeHeld(o *outgoing) bool {
	return o.entry != nil && o.entry.kind == item.Version && c.pushedBack()
}

// holds reports whether the version at the head of largeLane must wait for its host.
func (c *channel) holds(o *outgoing) bool {
	return c.mayBeHeld(o) && c.link.offsetOf(largeLane, o) == 0 && c.link.n.now.Before(c.heldUntil)
}

// noteRelease follows the sending of a version. A large one stands for several small ones.
func (c *channel) noteRelease(o *outgoing) {
	if c.mayBeHeld(o) {
		c.heldUntil = c.link.n.now.Add(heldWriteEvery * time.Duration(1+o.size()/markedWriteBytes/2))
	}
}

// inspectHold looks again at a channel whose writes are held.
func (c *channel) inspectHold() {
	if !c.laden && slices.ContainsFunc(c.lanes[largeLane], c.mayBeHeld) {
		c.wake()
	}
}
