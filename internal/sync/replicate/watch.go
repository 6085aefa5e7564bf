package replicate

import (
	"slices"
	"time"
)

// linkWatch looks over all of a node's links.
type linkWatch struct {
	node *Node
	// at is when they next need a look, and routineAt when they are next all inspected.
	at, routineAt time.Time
	// testedAt is when they were last all pinged.
	testedAt time.Time
	slowness slowness
}

// testAll has a device test all its links, at most once in a while.
func (lw *linkWatch) testAll() {
	n := lw.node
	if n.cfg.Community || n.now.Sub(lw.testedAt) < deadAfter {
		return
	}
	lw.testedAt = n.now
	for _, l := range n.links {
		l.liveness.ping(routinePingWait / 2)
	}
}

func (lw *linkWatch) tick() {
	n := lw.node
	routine := !n.now.Before(lw.routineAt)
	if routine {
		if late := n.now.Sub(lw.routineAt); late < sleepGap-tickEvery {
			lw.slowness.observe(n.now, late)
		}
		lw.routineAt = n.now.Add(tickEvery)
		n.dialer.forgetRemotes()
		lw.inspectOverload()
	}
	lw.at = lw.routineAt
	for _, l := range slices.Clone(n.links) {
		if routine {
			l.liveness.inspect()
		}
		if l.closed {
			continue
		}
		if n.reached(l.flushAt) {
			l.flushAt = time.Time{}
			l.pumpNow.Ring()
		}
		if n.reached(l.liveness.pongBy) && !l.liveness.stalled && l.liveness.streaming() {
			l.liveness.pongBy = n.now.Add(routinePingWait)
		}
		if n.reached(l.liveness.pongBy) {
			l.liveness.setStalled(true)
		} else {
			lw.at = earlier(lw.at, l.liveness.pongBy)
		}
		lw.at = earlier(lw.at, l.flushAt)
	}
}

// inspectOverload judges by the readers that wait for the uplink, or that cannot keep up. One with a slow link of its own costs the others nothing.
func (lw *linkWatch) inspectOverload() {
	n := lw.node
	capacity := n.uplink.Load(n.now).Capacity
	for _, s := range n.order {
		if !s.host {
			continue
		}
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
}
