package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/heartbeat"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A link is tested when it has been slow to do something, and by the end that expects pushes
// from it when it is silent or a heartbeat is overdue. When one of a device's links fails it
// tests the rest: what cuts one link often cuts several.

// liveness tells a link that is slow from one that is dead.
type liveness struct {
	link            *Link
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
	// delayed is set while echoes take so long that what arrives over the link may be old news.
	delayed bool
	word    heartbeat.Word
	// wellSince is when the link last recovered, or began.
	wellSince time.Time
	// roundTrip is a running average of the time to an answer, and leastTrip the shortest.
	roundTrip, leastTrip time.Duration
}

func (l *Link) well() bool { return !l.closed && !l.liveness.stalled }

// silent reports whether nothing has arrived since the links were last looked at.
func (lv *liveness) silent() bool { return lv.link.port.Received() == lv.received }

// longSilent reports whether nothing has arrived for longer than a primary's link takes to fail a test. A standby that has just become the primary can be so.
func (lv *liveness) longSilent() bool {
	return lv.silent() && lv.link.n.now.Sub(lv.heardAt) > pingAfter+maxPingWait+tickEvery
}

// outOfReach tells a peer that is cut off from one that is only far behind in its reading, and sends beats meanwhile.
func (lv *liveness) outOfReach() bool { return lv.delayed && lv.longSilent() }

func (lv *liveness) observeRoundTrip(d time.Duration) {
	if lv.leastTrip == 0 {
		lv.roundTrip, lv.leastTrip = d, d
	}
	lv.leastTrip = min(lv.leastTrip, d)
	lv.roundTrip += (min(d, lv.deadTime()) - lv.roundTrip) / 2
}

// distance is the round trip with no queue, as far as that is known.
func (lv *liveness) distance() time.Duration { return cmp.Or(lv.leastTrip, lv.roundTrip) }

// deadTime is how long a link may be silent after a ping before it is closed.
func (lv *liveness) deadTime() time.Duration {
	return min(max(deadAfter, 4*lv.distance(), 2*lv.link.n.slack()), abandonedAfter)
}

// allowance is how much longer than usual a far peer may take to become usable.
func (lv *liveness) allowance() time.Duration { return max(0, 3*lv.distance()-grace) }

// hedgeTime is how long to wait for something before asking elsewhere: least, or two round trips.
// Where everyone is slow, asking twice would only make them slower.
func (lv *liveness) hedgeTime(least time.Duration) time.Duration {
	return min(max(least, 2*lv.roundTrip, lv.link.n.slack()/2), lv.deadTime())
}

// justAnswered reports whether a recent ping has had its answer.
func (lv *liveness) justAnswered() bool {
	return lv.pongBy.IsZero() && lv.link.n.now.Sub(lv.pingedAt) <= 2*lv.answerTime(minPingWait)
}

// sluggish reports whether answers have lately taken much longer than they can.
func (lv *liveness) sluggish() bool { return lv.roundTrip > 2*lv.leastTrip+minHedge }

// answerTime is how long an answer over the link may take: least, or four round trips.
func (lv *liveness) answerTime(least time.Duration) time.Duration { return max(least, 4*lv.roundTrip) }

// suspect tests a link that has been slower than it should be. Only an answer
// clears it, so a link that has failed in one direction is caught too.
func (lv *liveness) suspect() { lv.ping(minPingWait) }

func (lv *liveness) ping(wait time.Duration) { lv.pingWithin(lv.pingTime(wait)) }

// pingTime is how long a Pong may take: least, or more on a slow link.
func (lv *liveness) pingTime(least time.Duration) time.Duration {
	return min(max(lv.answerTime(least), lv.link.n.slack()), lv.deadTime()/2, maxPingWait)
}

// pingLate is a routine test that has been due for some time. That counts towards its wait, so that a dead link is noticed no later for it.
func (lv *liveness) pingLate(late time.Duration) {
	wait := lv.pingTime(routinePingWait)
	lv.pingWithin(max(wait-late, min(wait, max(minPingWait, 2*lv.roundTrip))))
}

func (lv *liveness) pingWithin(wait time.Duration) {
	l := lv.link
	if lv.pongBy.IsZero() {
		lv.pingedAt, lv.beforePong = l.n.now, l.port.Received()
		lv.pingWanted = true
		l.pumpNow.Ring()
	}
	lv.pongBy = pace.Earlier(lv.pongBy, l.n.now.Add(wait))
	l.bookLook()
}

// streaming reports whether so much has arrived since it was last asked that a Pong may be queued behind it.
// Leaving such a host would only fetch the same again from another. If it does not hear this
// node, writes go to the standby meanwhile, and abandonedAfter ends the wait.
func (lv *liveness) streaming() bool {
	before := lv.beforePong
	lv.beforePong = lv.link.port.Received()
	return lv.beforePong-before >= movingBytes || lv.beforePong > before && lv.link.namesAFeed(lv.pingedAt)
}

// onPong takes the answer to any Ping as proof that both directions work, so a link
// that is slowly working through its queue passes a test.
func (lv *liveness) onPong(heard time.Time) {
	l := lv.link
	n := l.n
	l.writer.path.Resent(l.port.Resent())
	trip, asked := n.uplink.Echo(n.now, heard, &l.writer.path)
	if !asked {
		return
	}
	lv.echoAt = n.now
	lv.heard(heard.Add(-trip))
	if lv.observeRoundTrip(trip); l.dialed {
		n.watch.slowness.observe(n.now, trip-lv.distance())
	}
	if lv.setDelayed(trip); lv.delayed {
		lv.measure()
	}
	l.writer.land()
	if len(l.writer.laden) > 0 {
		l.pumpNow.Ring()
	}
	if lv.pongBy.IsZero() {
		return
	}
	lv.pongBy, lv.patience = time.Time{}, 1-l.n.jitter.Float64()/2
	lv.setStalled(false)
	l.bookLook()
}

// onAnswer follows the answer to a renewal, from which heartbeats are dated.
func (lv *liveness) onAnswer(askedAt time.Time) {
	l := lv.link
	lv.heard(askedAt)
	if l.heart.listener.Answered(l.n.now, askedAt, lv.distance()); l.heart.listener.Expects(l.n.now) && lv.leastTrip > 0 {
		lv.observeRoundTrip(l.n.now.Sub(askedAt))
	}
}

// onBeat takes a heartbeat as an echo that nobody asked for. It shows nothing of the way out, so it ends no test and no delay.
func (lv *liveness) onBeat(trip heartbeat.Trip) {
	l := lv.link
	lv.heard(l.n.now.Add(-trip.Likely))
	if l.dialed {
		l.n.watch.slowness.observe(l.n.now, trip.Least-lv.distance())
	}
	if lv.leastTrip > 0 && l.writer.path.OldestMark().IsZero() { // Or the queue of the last large write would count for long.
		lv.observeRoundTrip(max(trip.Least, lv.leastTrip))
	}
	if !lv.delayed {
		if lv.setDelayed(trip.Most); lv.delayed {
			lv.measure()
		}
	}
}

// wordAt returns when the other end last showed how old its news is.
func (lv *liveness) wordAt() time.Time {
	return pace.Later(lv.echoAt, lv.link.heart.listener.HeardAt())
}

// heard follows a word that left the other end at some time, or later.
func (lv *liveness) heard(sentAt time.Time) {
	lv.word.Heard(sentAt)
	lv.ageWord()
}

// ageWord notices when a host's last word has grown too old to rest on, or a newer one has come. It tests nothing and leaves nobody, so patience plays no part.
func (lv *liveness) ageWord() {
	l := lv.link
	if lv.word.Age(l.n.now, l.since, lv.distance()) {
		for _, c := range l.sortedChannels() {
			if c.restsOnWord() {
				c.restep()
			}
		}
	}
	l.bookLook()
}

// doubtAt returns when to look at the word's age ahead of the next tick, or zero. A link that nothing rests on wakes nobody.
func (lv *liveness) doubtAt() time.Time {
	if at := lv.word.Due(); !at.IsZero() && slices.ContainsFunc(lv.link.sortedChannels(), (*channel).restsOnWord) {
		return at
	}
	return time.Time{}
}

// restsOnWord reports whether the other end is a host that would have pushed whatever it had before its last word.
func (c *channel) restsOnWord() bool { return c.host && c.mode == protocol.Full }

// measure asks for an echo, unless one is awaited. It does not test the link.
func (lv *liveness) measure() {
	if l := lv.link; l.writer.path.OldestMark().IsZero() {
		lv.pingWanted = true
		l.pumpNow.Ring()
	}
}

// setDelayed follows the time that an echo has taken, or has taken so far. The other end
// cannot tell of a queue that is on the way or in this machine's buffers, since its word would wait there too.
func (lv *liveness) setDelayed(trip time.Duration) {
	if delayed := trip >= freshness.LagAfter+lv.distance(); delayed != lv.delayed {
		lv.delayed = delayed
		for _, c := range lv.link.sortedChannels() {
			c.restep()
		}
	}
}

func (lv *liveness) setStalled(stalled bool) {
	if lv.stalled == stalled {
		return
	}
	n := lv.link.n
	// What was compared before a long stall says nothing of what was written during it.
	outdated := !stalled && n.now.Sub(lv.wellSince) >= freshness.LagAfter
	lv.stalled, lv.wellSince = stalled, n.now
	for _, c := range lv.link.sortedChannels() {
		if c.space != nil {
			if outdated && c.matters() {
				c.compare.restartAll()
			}
			c.space.reroute()
			c.space.steering.noteCarrier(c)
			c.restep()
		}
	}
	if stalled {
		n.watch.testAll()
	}
}

// inspect closes a link that is dead or unused, and tests one that has long been silent.
func (lv *liveness) inspect() {
	l := lv.link
	n := l.n
	if received := l.port.Received(); received != lv.received {
		lv.received, lv.heardAt = received, n.now
	}
	used, quiet := lv.uses()
	if used {
		l.usedAt = n.now
	}
	l.renewal.tick()
	l.heart.tick()
	lv.ageWord()
	wordAt := pace.Later(lv.wordAt(), l.since)
	beats := quiet == pingAfter && l.heart.listener.Expects(n.now) && !lv.delayed && !l.renewal.unanswered()
	if marked := l.writer.path.OldestMark(); !marked.IsZero() && !lv.delayed {
		if l.heart.listener.Expects(n.now) {
			marked = pace.Earlier(marked, wordAt.Add(heartbeat.Every))
		}
		if lv.setDelayed(n.now.Sub(marked)); lv.delayed && quiet == pingAfter {
			lv.ping(routinePingWait)
		}
	}
	silence := n.now.Sub(lv.heardAt)
	if l.dialed && lv.delayed && silence == 0 && len(l.control) == 0 {
		l.send(&protocol.Beat{})
	}
	unanswered := time.Duration(0)
	if !lv.pongBy.IsZero() {
		unanswered = n.now.Sub(lv.pingedAt)
	}
	if marked := l.writer.path.OldestMark(); !marked.IsZero() && n.now.Sub(pace.Later(marked, pace.Later(lv.echoAt, n.wokeAt))) >= abandonedAfter {
		unanswered = abandonedAfter
	}
	echoDue := quiet == pingAfter && n.now.Sub(pace.Later(lv.echoAt, l.since)) >= pingAfter
	switch {
	case min(silence, unanswered) >= lv.deadTime(), max(silence, unanswered) >= abandonedAfter, n.now.Sub(l.usedAt) >= unusedAfter:
		l.detach()
	case lv.sluggish() && n.now.Sub(lv.pingedAt) >= pingAfter: // To see it recover.
		lv.ping(routinePingWait)
	case beats && n.now.Sub(wordAt) < heartbeat.Overdue:
	case beats && silence > 0:
		lv.pingLate(n.now.Sub(wordAt) - heartbeat.Overdue)
	case quiet > 0 && silence >= time.Duration(lv.patience*float64(quiet)),
		echoDue && silence > 0: // The same Ping serves as a test.
		lv.ping(routinePingWait)
	case echoDue:
		lv.measure()
	case l.dialed && n.now.Sub(lv.sentAt) >= beatAfter && len(l.control) == 0:
		l.send(&protocol.Beat{})
	}
}

// uses reports whether the link is of use, since strangers do not get to keep one, and
// how long it may be silent untested. That is zero for a host, which relies on no device.
func (lv *liveness) uses() (used bool, quiet time.Duration) {
	l := lv.link
	for _, c := range l.channels {
		if !c.opener && c.membership == authority.Stranger {
			continue
		}
		if used = true; c.mode == protocol.Full && (c.opener || c.host || !l.n.cfg.Community) || c.mode == protocol.Feed && c.opener || c.host && c.space.host {
			return true, pingAfter
		}
	}
	if l.dialed {
		quiet = beatAfter
	}
	return used, quiet
}

// resume asks again, after this process was stopped for a while, what the other end has now.
func (lv *liveness) resume() {
	l := lv.link
	lv.heardAt, lv.pongBy, l.renewal.askedAt = l.n.now, time.Time{}, time.Time{}
	lv.ping(routinePingWait)
	for _, c := range l.sortedChannels() {
		if c.space != nil && c.matters() {
			c.compare.restartAll()
			l.renewal.askWithin(0)
		}
	}
}
