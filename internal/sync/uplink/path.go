package uplink

import "time"

// Path is one connection: what is on its way over it, and how much may be.
// The zero value is a connection that has carried nothing.
type Path struct {
	// Of the bytes sent, those up to marked are followed by a mark, and those up to arrived are off the network.
	sent, marked, arrived uint64
	// followed is where the last mark was, however long ago.
	followed uint64
	wroteAt  time.Time
	// last is the size of the last write.
	last int
	// marks have had no echo yet, oldest first.
	marks  []mark
	echoes int
	// base is the round trip with no queue.
	base time.Duration
	// window is zero until it first changes.
	window int
	shrunk bool
	round  round
	// shortest is the shortest trip in this round and the last.
	shortest time.Duration
	// yieldingSince is when the window last shrank, if that has not yet shortened the queue.
	yieldingSince time.Time
	rate          float64
	// carried is what TCP's window should hold by now: half as much again as has been on its way at once.
	carried int
	// upstream is set if that was the class of the last write, of those that do not go first.
	upstream bool
	stalls   stalls
	// shut is set if Room last found the window full, for a class that does not go first.
	shut bool
	// Of the bytes that TCP has resent, so many have been counted. pressure is that of the writes since the last mark.
	resent, counted uint64
	pressure        pressure
}

type mark struct {
	at time.Time
	// offset is the bytes sent before it, and flight how many of those were on their way.
	offset uint64
	flight int
	// follows is the bytes since the mark before, and pressure is theirs.
	follows  int
	pressure pressure
	// The last echo before it came at heardAt, after heardTrip.
	heardAt   time.Time
	heardTrip time.Duration
	// vouches is the bytes on all paths that its echo is taken to stand for, and sent all that they had been given by then.
	vouches, sent int
	// If it helps to measure the shared uplink, it is this point of this burst.
	burst *burst
	point int
}

// round is about one round trip of echoes. The window shrinks only if all of them were late.
type round struct {
	end uint64
	// best is the mark that had the shortest trip.
	best mark
	trip time.Duration
	// afterStall is set if the last round was late, and put down to a stall.
	afterStall bool
}

func (p *Path) limit() int {
	if p.window == 0 {
		return min(max(firstWindow, int(firstRate*p.base.Seconds())), maxFirstWindow)
	}
	return p.window
}

func (p *Path) target() time.Duration {
	if p.upstream {
		return upstreamQueue + p.base/4
	}
	return pathQueue + p.base/4
}

func (p *Path) near() bool { return p.echoes > 0 && p.base < nearby }

// Flight counts the bytes that are on their way.
func (p *Path) Flight() int { return int(p.sent - p.arrived) }

// forget takes bytes that no mark follows to have arrived, once they have had time to.
func (p *Path) forget(now time.Time) {
	if len(p.marks) == 0 && now.Sub(p.wroteAt) > p.base+p.target() {
		p.arrived, p.marked = p.sent, p.sent
	}
}

// Part returns the size of the parts that an item is written in, if it is not a small write.
func (p *Path) Part() int {
	if p.near() && p.window == 0 {
		return firstWindow
	}
	parts := max(partsPerWindow, int(p.base/partTime))
	return min(max(p.limit()/parts, minTurn), maxPart)
}

// Room returns the most that the next part of a class may be, or zero if it must wait for an echo.
func (p *Path) Room(now time.Time, class Class) int {
	p.forget(now)
	window, part := p.limit(), p.Part()
	if class.first() {
		if window >= firstWindow {
			part = max(part, SmallWrite)
		}
		window += smallAllowance
	}
	full := p.Flight() >= window
	if full {
		at := p.opensAt(window)
		full = at.IsZero() || at.After(now)
	}
	if p.shut = full && !class.first(); full {
		return 0
	}
	return part
}

// wrote counts bytes that are being written. It reports whether a mark must follow them.
func (p *Path) wrote(now time.Time, bytes int, class Class) (mark bool) {
	p.forget(now)
	p.sent, p.wroteAt, p.last = p.sent+uint64(bytes), now, bytes
	unmarked, window := int(p.sent-p.marked), p.limit()
	if class.first() {
		return unmarked >= min(window+smallAllowance/2, 3*window) || p.Flight() >= window+smallAllowance
	}
	p.upstream = class == Fellow || class == Upstream
	return unmarked >= p.Part() || p.Flight() >= window
}

// Stuck reports whether the window is full with no mark on its way to open it.
func (p *Path) Stuck() bool { return len(p.marks) == 0 && p.Flight() >= p.limit() }

// Mark notes that a mark follows what has been written.
func (p *Path) Mark(now time.Time) {
	p.forget(now)
	p.marked = p.sent
	p.marks = append(p.marks, mark{at: now, offset: p.sent, flight: p.Flight(), follows: int(p.sent - p.followed), pressure: p.pressure, heardAt: p.stalls.heardAt, heardTrip: p.stalls.trip})
	p.followed, p.pressure = p.sent, pressure{}
}

// OldestMark returns when the oldest mark that has had no echo was written, or zero.
func (p *Path) OldestMark() time.Time {
	if len(p.marks) == 0 {
		return time.Time{}
	}
	return p.marks[0].at
}

// Sent counts the bytes written.
func (p *Path) Sent() uint64 { return p.sent }

// Arrived counts the bytes written that are off the network.
func (p *Path) Arrived() uint64 { return p.arrived }

// Rate returns the bytes a second that the path has lately been seen to carry, or zero if that is unknown.
func (p *Path) Rate() float64 { return p.rate }

// echo takes the answer to the oldest mark.
func (p *Path) echo(now time.Time) (m mark, trip time.Duration) {
	m, trip = p.marks[0], now.Sub(p.marks[0].at)
	if p.marks = p.marks[1:]; len(p.marks) == 0 {
		p.marks = nil
	}
	if p.echoes++; p.echoes == 1 || trip < p.base {
		p.base = trip
	}
	p.noteStall(now, m, trip)
	arrived := int(m.offset - p.arrived)
	p.arrived, p.carried = m.offset, max(p.carried, m.flight*3/2, tcpFirstWindow)
	if p.round.trip == 0 || trip < p.round.trip {
		p.round.best, p.round.trip = m, trip
	}
	if p.shortest = min(p.shortest, trip); 2*m.flight >= p.limit() {
		p.grow(m.flight, arrived, trip-p.base)
		p.rate = float64(m.flight) / max(trip, nearby).Seconds()
	}
	if m.offset >= p.round.end {
		// One lost packet can make a whole round late.
		excused := !p.round.afterStall && p.stalls.beganAt.After(p.round.best.at) && now.Sub(p.stalls.endedAt) < stallMemory
		if !excused {
			p.shrink(now, p.round.best.flight, p.round.trip)
		}
		p.shortest, p.round = p.round.trip, round{end: p.sent + 1, afterStall: excused && p.round.trip > p.base+p.target()+shortestStall}
	}
	return m, trip
}

// grow widens a window that is in use and has met little queue: twofold in a round trip if it has met none, or fourfold until it first shrinks.
func (p *Path) grow(flight, arrived int, queue time.Duration) {
	target, most := p.target(), 2*flight
	switch {
	case queue >= target:
		return
	case queue < target/3 && !p.shrunk:
		arrived, most = 3*arrived, 4*flight
	case p.shortest-p.base >= target/3: // The queue is more than that of a burst.
		arrived /= 4
	}
	p.window = max(p.limit(), min(p.limit()+arrived, most, maxWindow))
}

// shrink narrows the window to what would have met the target, by half at most.
func (p *Path) shrink(now time.Time, flight int, trip time.Duration) {
	window, aim := p.limit(), p.base+p.target()
	switch {
	case trip <= aim || 2*flight < window:
		p.yieldingSince = time.Time{}
	case window > minWindow:
		p.window = max(int(float64(window)*aim.Seconds()/trip.Seconds()), window/2, minWindow)
		p.yieldingSince, p.shrunk = now, true
	case p.yieldingSince.IsZero():
		p.yieldingSince = now
	case now.Sub(p.yieldingSince) >= yieldFor: // The queue is someone else's, or the route has changed.
		p.base = trip
	}
}

// Near reports whether the other end is on this side of the router.
func (p *Path) Near() bool { return p.near() }
