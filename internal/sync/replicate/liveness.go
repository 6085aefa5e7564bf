package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A link is tested when it has been slow to do something, and when it is silent
// by the end that expects pushes from it. When one of a device's links fails it
// tests the rest: what cuts one link often cuts several.

func (l *Link) well() bool { return !l.closed && !l.stalled }

// silent reports whether nothing has arrived since the links were last looked at.
func (l *Link) silent() bool { return l.port.Received() == l.received }

func (l *Link) observeRoundTrip(d time.Duration) {
	if l.leastTrip == 0 {
		l.roundTrip, l.leastTrip = d, d
	}
	l.leastTrip = min(l.leastTrip, d)
	l.roundTrip += (min(d, l.deadTime()) - l.roundTrip) / 2
}

// distance is the round trip with no queue, as far as that is known.
func (l *Link) distance() time.Duration { return cmp.Or(l.leastTrip, l.roundTrip) }

// deadTime is how long a link may be silent after a ping before it is closed.
func (l *Link) deadTime() time.Duration { return min(max(deadAfter, 4*l.distance()), abandonedAfter) }

// allowance is how much longer than usual a far peer may take to become usable.
func (l *Link) allowance() time.Duration { return max(0, 3*l.distance()-grace) }

// hedgeTime is how long to wait for something before asking elsewhere: least, or two round trips.
// Where everyone is slow, asking twice would only make them slower.
func (l *Link) hedgeTime(least time.Duration) time.Duration {
	return min(max(least, 2*l.roundTrip), l.deadTime())
}

// justAnswered reports whether a recent ping has had its answer.
func (l *Link) justAnswered() bool {
	return l.pongBy.IsZero() && l.n.now.Sub(l.pingedAt) <= 2*l.answerTime(minPingWait)
}

// sluggish reports whether answers have lately taken much longer than they can.
func (l *Link) sluggish() bool { return l.roundTrip > 2*l.leastTrip+minHedge }

// answerTime is how long an answer over the link may take: least, or four round trips.
func (l *Link) answerTime(least time.Duration) time.Duration { return max(least, 4*l.roundTrip) }

// suspect tests a link that has been slower than it should be. Only an answer
// clears it, so a link that has failed in one direction is caught too.
func (l *Link) suspect() { l.ping(minPingWait) }

// awaitAnswer follows a question that a catch-up waits on.
func (c *channel) awaitAnswer() {
	if c.opener {
		c.answerBy, c.received = c.space.wakeIn(c.link.hedgeTime(minPingWait)), c.link.port.Received()
	}
}

// tickAnswer tests a peer that is silent while it owes records, or its first word in a comparison.
// It gets the longer wait, because hosts are at their busiest when many devices catch up.
func (c *channel) tickAnswer() {
	if !c.space.due(c.answerBy) {
		return
	}
	c.answerBy = time.Time{}
	if len(c.records.missing) > 0 || slices.ContainsFunc(c.views, func(v shelfView) bool { return v.probed }) {
		if c.link.port.Received() == c.received {
			c.link.ping(routinePingWait)
		}
		c.awaitAnswer()
	}
}

func (l *Link) ping(wait time.Duration) {
	if l.pongBy.IsZero() {
		l.pingedAt, l.beforePong = l.n.now, l.port.Received()
		l.pingWanted = true
		l.pumpNow.Ring()
	}
	l.pongBy = earlier(l.pongBy, l.n.now.Add(min(l.answerTime(wait), l.deadTime()/2, maxPingWait)))
	l.lookAt(l.pongBy)
}

func (l *Link) lookAt(t time.Time) {
	if !l.n.reached(t) || !l.stalled {
		l.n.linksAt = earlier(l.n.linksAt, t)
		l.n.wakeAt(l.n.linksAt)
	}
}

// streaming reports whether so much has arrived since it was last asked that a Pong may be queued behind it.
// Leaving such a host would only fetch the same again from another. If it does not hear this
// node, writes go to the standby meanwhile, and abandonedAfter ends the wait.
func (l *Link) streaming() bool {
	before := l.beforePong
	l.beforePong = l.port.Received()
	return l.beforePong-before >= movingBytes
}

// onPong takes the answer to any Ping as proof that both directions work, so a link
// that is slowly working through its queue passes a test.
func (l *Link) onPong() {
	n := l.n
	trip, asked := n.uplink.Echo(n.now, &l.path)
	if !asked {
		return
	}
	l.echoAt = n.now
	l.observeRoundTrip(trip)
	l.land()
	if len(l.laden) > 0 {
		l.pumpNow.Ring()
	}
	if l.pongBy.IsZero() {
		return
	}
	l.pongBy, l.patience = time.Time{}, 1-l.n.jitter.Float64()/2
	l.setStalled(false)
}

func (l *Link) setStalled(stalled bool) {
	if l.stalled == stalled {
		return
	}
	n := l.n
	// What was compared before a long stall says nothing of what was written during it.
	outdated := !stalled && n.now.Sub(l.wellSince) >= freshness.LagAfter
	l.stalled, l.wellSince = stalled, n.now
	for _, c := range l.sortedChannels() {
		if c.space != nil {
			if outdated && c.matters() {
				c.compareAfresh()
			}
			c.space.reroute()
			c.restep()
		}
	}
	if stalled {
		n.doubtLinks()
	}
}

// doubtLinks has a device test all its links, at most once in a while.
func (n *Node) doubtLinks() {
	if n.cfg.Community || n.now.Sub(n.doubted) < deadAfter {
		return
	}
	n.doubted = n.now
	for _, l := range n.links {
		l.ping(routinePingWait / 2)
	}
}

func (n *Node) tickLinks() {
	routine := !n.now.Before(n.routineAt)
	if routine {
		n.routineAt = n.now.Add(tickEvery)
		n.forgetRemotes()
		n.inspectOverload()
	}
	n.linksAt = n.routineAt
	for _, l := range slices.Clone(n.links) {
		if routine {
			l.inspect()
		}
		if l.closed {
			continue
		}
		if n.reached(l.flushAt) {
			l.flushAt = time.Time{}
			l.pumpNow.Ring()
		}
		if n.reached(l.pongBy) && !l.stalled && l.streaming() {
			l.pongBy = n.now.Add(routinePingWait)
		}
		if n.reached(l.pongBy) {
			l.setStalled(true)
		} else {
			n.linksAt = earlier(n.linksAt, l.pongBy)
		}
		n.linksAt = earlier(n.linksAt, l.flushAt)
	}
}

// inspect closes a link that is dead or unused, and tests one that has long been silent.
func (l *Link) inspect() {
	n := l.n
	if received := l.port.Received(); received != l.received {
		l.received, l.heardAt = received, n.now
	}
	used, quiet := l.uses()
	if used {
		l.usedAt = n.now
	}
	l.tickRenewal()
	for _, c := range l.channels {
		c.inspectLag()
		c.inspectHold()
	}
	silence := n.now.Sub(l.heardAt)
	unanswered := time.Duration(0)
	if !l.pongBy.IsZero() {
		unanswered = n.now.Sub(l.pingedAt)
	}
	if marked := l.path.OldestMark(); !marked.IsZero() && n.now.Sub(later(marked, later(l.echoAt, n.wokeAt))) >= abandonedAfter {
		unanswered = abandonedAfter
	}
	switch {
	case min(silence, unanswered) >= l.deadTime(), max(silence, unanswered) >= abandonedAfter, n.now.Sub(l.usedAt) >= unusedAfter:
		l.detach()
	case quiet > 0 && silence >= time.Duration(l.patience*float64(quiet)),
		l.sluggish() && n.now.Sub(l.pingedAt) >= pingAfter: // To see it recover.
		l.ping(routinePingWait)
	case l.dialed && n.now.Sub(l.sentAt) >= beatAfter && len(l.control) == 0:
		l.send(&protocol.Beat{})
	}
}

// uses reports whether the link is of use, since strangers do not get to keep one, and
// how long it may be silent untested. That is zero for a host, which relies on no device.
func (l *Link) uses() (used bool, quiet time.Duration) {
	for _, c := range l.channels {
		if !c.opener && c.membership == authority.Stranger {
			continue
		}
		if used = true; c.mode == protocol.Full && (c.opener || c.host || !l.n.cfg.Community) {
			return true, pingAfter
		}
	}
	if l.dialed {
		quiet = beatAfter
	}
	return used, quiet
}
