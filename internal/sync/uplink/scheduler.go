package uplink

import (
	"slices"
	"time"
)

// Scheduler shares one uplink among the senders on it. The zero value holds nothing back
// until it has found the uplink full.
type Scheduler struct {
	queue   Queue
	waiting []*Sender
	// empty is when the router should have sent all that it has been given.
	empty time.Time
	gauge gauge
	burst *burst
	// watchUntil is when to stop measuring every burst, and glanceAt when to measure one all the same.
	watchUntil, glanceAt time.Time
	// heldAt is when a sender last had to wait.
	heldAt time.Time
	// swift is set if the last sizeable write crossed at swiftRate or more.
	swift bool
	// lateness is the queue that the last echo met.
	lateness time.Duration
	usage    usage
}

// Sender is one connection's place at the uplink.
type Sender struct {
	Path
	// Wake is called when it has got the turn that it was waiting for.
	Wake func()

	state   senderState
	request Request
	since   time.Time
	// paid is the bytes of its turns that it has yet to write.
	paid int
}

type senderState uint8

const (
	idle senderState = iota
	waiting
	// called has been woken for its turn.
	called
)

// Waiting reports whether it has something to send that only the uplink holds back.
func (s *Sender) Waiting() bool { return s.state != idle }

// Called reports whether its turn has come, and it has yet to take it.
func (s *Sender) Called() bool { return s.state == called }

// Sooner reports whether senders are waiting, and one request would get a turn before another.
func (s *Scheduler) Sooner(a, b Request) bool { return len(s.waiting) > 0 && s.queue.Before(a, b) }

// Turn returns the most that a sender should ask for at a time.
func (s *Scheduler) Turn(from *Sender, class Class) int {
	if from.near() {
		return maxPart
	}
	turn := int(s.gauge.pace() * routerQueue.Seconds())
	if !class.first() {
		turn /= 2
	}
	return max(turn, minTurn)
}

// Swift reports whether a small write leaves so quickly that nobody need follow its progress.
func (s *Scheduler) Swift() bool { return s.swift }

// Ask reports whether a sender may write now. If not, it is woken when it may,
// and until then it can ask for something else instead, or Leave.
func (s *Scheduler) Ask(now time.Time, from *Sender, r Request) bool {
	if from.near() {
		s.Leave(from)
		return true
	}
	if from.state == idle {
		from.state, from.since = waiting, now
		s.waiting = append(s.waiting, from)
	}
	if from.state == waiting {
		from.request = r
		s.call(now, from)
	}
	if from.state != called {
		s.watch(now)
		if s.heldAt = now; s.burst != nil {
			s.burst.paced = true
		}
		return false
	}
	from.state = idle
	return true
}

// Leave gives up a sender's place, when it has nothing that it can send.
func (s *Scheduler) Leave(from *Sender) {
	if from.state == waiting {
		s.waiting = slices.DeleteFunc(s.waiting, func(other *Sender) bool { return other == from })
	}
	from.state, from.request = idle, Request{}
}

// Tick wakes the senders whose turn has come.
func (s *Scheduler) Tick(now time.Time) { s.call(now, nil) }

// Next returns when to call Tick, or zero if nobody is waiting.
func (s *Scheduler) Next() time.Time {
	if len(s.waiting) == 0 {
		return time.Time{}
	}
	return s.empty.Add(-routerQueue * 3 / 4)
}

// call gives turns for as long as the router has room. One sender is awake already.
func (s *Scheduler) call(now time.Time, awake *Sender) {
	for len(s.waiting) > 0 && s.empty.Sub(now) < routerQueue {
		best := 0
		for i, other := range s.waiting {
			if s.queue.Before(other.request, s.waiting[best].request) {
				best = i
			}
		}
		next := s.waiting[best]
		s.waiting = slices.Delete(s.waiting, best, best+1)
		s.queue.Serve(next.request)
		s.usage.served(now, next.request, now.Sub(next.since))
		s.charge(now, next.request.Bytes)
		next.state, next.paid = called, next.paid+next.request.Bytes
		if next != awake {
			next.Wake()
		}
	}
}

func (s *Scheduler) charge(now time.Time, bytes int) {
	if s.empty.Before(now) {
		s.empty = now
	}
	s.gauge.age(now, now.Sub(s.heldAt) < burstLength)
	s.empty = s.empty.Add(seconds(bytes, s.gauge.pace()))
}

// Wrote counts all of one write, whether or not it needed a turn, under the class of its
// least urgent content. It reports whether a mark must end the write. The caller may want one too.
func (s *Scheduler) Wrote(now time.Time, from *Sender, bytes int, class Class, wanted bool) (marked bool) {
	marked = from.wrote(now, bytes, class) || wanted
	s.usage.fade(now)
	s.usage.sent += float64(bytes)
	measures := false
	if !from.near() {
		s.charge(now, bytes-from.paid)
		if from.echoes > 0 && s.gauge.state == unpaced {
			s.gauge.presume()
		}
		measures = s.extendBurst(now, bytes, marked) && from.echoes > 0
	}
	from.paid = 0
	if marked || measures {
		from.Mark(now)
	}
	if measures {
		b, m := s.burst, &from.marks[len(from.marks)-1]
		m.burst, m.point = b, len(b.points)
		b.points = append(b.points, point{path: &from.Path, at: now, offset: b.bytes, pressed: 2*m.flight >= from.limit() && !class.first()})
	}
	return marked || measures
}

// Spend counts a write on a connection that takes no turns, and notes whether a mark ends it.
func (s *Scheduler) Spend(now time.Time, from *Sender, bytes int, marked bool) {
	s.usage.fade(now)
	s.usage.sent += float64(bytes)
	if marked {
		from.Mark(now)
	}
}

// watch follows a sign that the uplink is full. Marks cost the more and matter the less, the faster it is.
func (s *Scheduler) watch(now time.Time) {
	if s.gauge.capacity < fastRate {
		s.watchUntil = now.Add(watchFor)
	}
}

// extendBurst reports whether a mark after these bytes would help to measure the uplink.
func (s *Scheduler) extendBurst(now time.Time, bytes int, marked bool) bool {
	if s.burst.over(now) {
		s.burst = &burst{start: now, watched: now.Before(s.watchUntil) || !now.Before(s.glanceAt)}
	}
	b := s.burst
	b.bytes, b.end = b.bytes+bytes, s.empty
	if s.gauge.state == unpaced { // With no pace, full windows write as their echoes come, and the router stays busy in between.
		b.end = b.end.Add(min(s.lateness, burstLength) / 4)
	}
	// Marks start close together, since the capacity may be far less than it was.
	gap := max(markEvery, min(b.bytes/16, int(s.gauge.pace()*burstLength.Seconds()/maxMarks)))
	switch {
	case !b.watched || bytes < markEvery && !marked || len(b.points) == maxMarks:
		return false
	case len(b.points) == 0:
		// A write on its own is no burst, and most bursts end before they could have made a queue.
		return b.bytes > bytes && (marked || seconds(b.bytes, min(s.gauge.pace(), usualRate)) >= routerQueue)
	case len(b.points) == 2*minMarks:
		s.glanceAt = now.Add(glanceEvery)
	}
	return b.bytes-b.points[len(b.points)-1].offset >= gap
}

// Echo takes the answer to a sender's oldest mark, and returns how long it took.
// It reports false if there was no such mark.
func (s *Scheduler) Echo(now time.Time, from *Sender) (trip time.Duration, ok bool) {
	if len(from.marks) == 0 {
		return 0, false
	}
	base := from.base
	m, trip := from.echo(now)
	s.lateness = trip - from.base
	if m.flight >= firstWindow/partsPerWindow {
		s.swift = trip-from.base <= seconds(m.flight, swiftRate)
	}
	if b := m.burst; b != nil && !b.judged && trip > base-minGrowth { // A base that was wrong hides the queue.
		bytes, took := b.echo(m.point, trip-from.base)
		s.gauge.prove(now, bytes, took)
		if b != s.burst || b.over(now) {
			s.judge(now, b)
		}
	}
	return trip, true
}

func (s *Scheduler) judge(now time.Time, b *burst) {
	r, ok := b.read()
	if !ok {
		return
	}
	b.judged, b.points = true, nil
	if b == s.burst {
		s.burst = nil
	}
	searched := s.gauge.state <= searching
	if s.gauge.take(now, r) {
		s.watch(now)
		if searched && r.paced && s.empty.After(now) { // The queue is of its own making, so it waits for that to go.
			s.empty = s.empty.Add(min(r.queue, lateAfter))
		}
	}
}
