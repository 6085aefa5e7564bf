package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/agenda"
	"harborline/internal/sync/pace"
)

// linkWatch looks over all of a node's links.
type linkWatch struct {
	node *Node
	// looks has those that wait to flush, or for a Pong.
	looks agenda.Agenda[*Link]
	// routineAt is when they are next all inspected.
	routineAt time.Time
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

func (lw *linkWatch) next() time.Time { return pace.Earlier(lw.routineAt, lw.looks.Next()) }

func (lw *linkWatch) tick() {
	n := lw.node
	if !n.now.Before(lw.routineAt) {
		if late := n.now.Sub(lw.routineAt); late < sleepGap-tickEvery {
			lw.slowness.observe(n.now, late)
		}
		lw.routineAt = n.now.Add(tickEvery)
		n.dialer.forgetRemotes()
		n.inspectSpaces()
		for _, l := range slices.Clone(n.links) {
			l.liveness.inspect()
		}
	}
	lw.looks.Run(n.now, (*Link).look)
}

// look does what a link's deadlines ask for.
func (l *Link) look() {
	n, lv := l.n, &l.liveness
	if n.reached(l.flushAt) {
		l.flushAt = time.Time{}
		l.pumpNow.Ring()
	}
	if n.reached(lv.pongBy) && !lv.stalled && lv.streaming() {
		lv.pongBy = n.now.Add(routinePingWait)
	}
	if n.reached(lv.pongBy) {
		lv.setStalled(true)
	}
	lv.ageWord()
}

// bookLook follows a change of one of the link's deadlines.
func (l *Link) bookLook() {
	at := pace.Earlier(l.flushAt, l.liveness.doubtAt())
	if !l.liveness.stalled {
		at = pace.Earlier(at, l.liveness.pongBy)
	}
	if l.nextLook.Cancel(); !at.IsZero() && !l.closed {
		l.nextLook.Book(at)
		l.n.wakeAt(at)
	}
}
