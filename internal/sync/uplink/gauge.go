package uplink

import (
	"slices"
	"time"
)

// gauge turns echoes into a capacity and a pace. The zero value has never found the uplink full.
//
// Too high a pace only moves the queue to the router, but too low a one delays everything.
// So the capacity rises on one proof, falls only on several readings, and is doubted unless it keeps being confirmed.
type gauge struct {
	state         gaugeState
	drainingSince time.Time
	// capacity is in bytes a second. It is the second highest of recent, which has the oldest first.
	capacity float64
	recent   [readings]float64
	// floor is the most that has been seen to leave. Echoes also cross queues that are not this peer's, and
	// yielding to those a little at a time would end at nothing, so only an overrun goes below it.
	floor float64
	// fallenTo is the capacity after its last fall, at fellAt.
	fallenTo float64
	fellAt   time.Time
	// fullAt is when the uplink was last seen full. confirmations counts the times that it was full at about this capacity.
	fullAt        time.Time
	confirmations int
}

type gaugeState uint8

const (
	// unpaced holds nothing back.
	unpaced gaugeState = iota
	// searching doubts the capacity, and paces well above it.
	searching
	// settled has lately seen the uplink full, and paces a little above the capacity.
	settled
	// draining has left a queue, and paces a little below it.
	draining
)

var gains = [...]float64{searching: searchingGain, settled: settledGain, draining: drainingGain}

// pace is the bytes a second to send at.
func (g *gauge) pace() float64 {
	switch {
	case g.state == unpaced:
		return unlimited
	case g.state == searching && g.confirmations < wellConfirmed: // A crowd of busy receivers looks like a slow uplink, but seldom the same one twice.
		return max(searchingGain*g.capacity, usualRate)
	}
	return gains[g.state] * g.capacity
}

// age doubts a capacity that nothing has confirmed for a while. While senders are waiting,
// a search would only queue them in the router, so a well confirmed one is left alone.
func (g *gauge) age(now time.Time, busy bool) {
	if !busy {
		g.state = min(g.state, settled)
	}
	patience := min(leastPatience*time.Duration(1+g.confirmations), mostPatience)
	if g.state == settled && now.Sub(g.fullAt) >= patience && (!busy || g.confirmations < wellConfirmed) {
		g.state = searching
	}
}

// presume takes the uplink for a usual one, until it shows otherwise.
func (g *gauge) presume() {
	if g.capacity < usualRate {
		g.restart(usualRate)
	}
	g.fallenTo = g.capacity
}

// prove takes a rate that the uplink has reached. A provider's limit may let
// a short burst through faster, so one of those raises a pace no further than to the usual.
func (g *gauge) prove(now time.Time, bytes int, took time.Duration) {
	rate := float64(bytes) / took.Seconds()
	switch {
	case took >= sustainedFor:
		g.floor = max(g.floor, rate)
	case g.state != unpaced:
		rate = min(rate, usualRate)
	}
	if rate > g.capacity {
		g.restart(rate)
		g.refute(now)
	}
}

func (g *gauge) restart(capacity float64) {
	g.capacity = capacity
	for i := range g.recent {
		g.recent[i] = capacity
	}
}

// refute starts over once the capacity is far above what it fell to, so that no write waits for a climb.
func (g *gauge) refute(now time.Time) {
	if g.capacity > refutedAt*g.fallenTo {
		if g.state = min(g.state, searching); g.capacity < usualRate { // That leap is search enough for now.
			g.state, g.fullAt = settled, now
		}
		g.presume()
		g.confirmations = 0
	}
}

// take learns from a reading, and reports whether it showed a full uplink.
func (g *gauge) take(now time.Time, r reading) (full bool) {
	long := max(r.took, r.took-r.growth) >= shortestReading
	flooded := r.pressed && !r.paced && r.queue >= floodQueue && g.confirmations < wellConfirmed
	standing := r.shared && r.queue >= 2*routerQueue
	overrun := r.shared && long && (r.growth >= max(overrunGrowth, r.took/4) || flooded)
	full = overrun || r.shared && long && r.paced && r.growth >= minGrowth
	rate := float64(r.bytes) / max(r.took, time.Microsecond).Seconds()
	if full && agree(rate, g.capacity) {
		g.confirmations++
	}
	switch {
	case g.state == unpaced && overrun: // There are no other readings to weigh it against.
		was := g.capacity
		g.restart(min(max(rate, was/steepestFall), was))
		g.fell(now, was)
	case g.state == unpaced: // TCP can mix the writes of an unpaced burst, which then shows that there is a limit, and not where.
		full = full || standing && r.bytes >= firstEvidence && g.capacity < fastRate
	case r.start.Before(g.fellAt):
	case !long: // It may still speak against a fall, or only the slow ones would be heard.
		if seconds(r.bytes, slices.Min(g.recent[:])) >= r.took+shortestReading/2 {
			g.add(now, g.capacity)
		}
	case overrun:
		g.add(now, min(max(rate, g.capacity/steepestFall), g.capacity))
	case full, r.paced && r.growth < minGrowth:
		g.add(now, min(max(rate, g.floor), max(g.pace(), g.capacity)))
	}
	full = full || g.state == searching && standing && r.pressed && !r.paced
	if full {
		g.state, g.fullAt = max(g.state, settled), now
	}
	switch {
	case g.state == settled && standing:
		g.state, g.drainingSince = draining, now
	case g.state == draining && (!standing || r.start.After(g.drainingSince) && r.growth.Abs() < r.took/32): // A queue that the pace does not move is someone else's.
		g.state = settled
	}
	return full
}

func (g *gauge) add(now time.Time, rate float64) {
	copy(g.recent[:], g.recent[1:])
	g.recent[readings-1] = max(rate, minCapacity)
	was := g.capacity
	if g.capacity = slices.Sorted(slices.Values(g.recent[:]))[readings-2]; g.capacity < was {
		g.fell(now, was)
	}
	g.refute(now)
}

func (g *gauge) fell(now time.Time, from float64) {
	if !agree(from, g.capacity) {
		g.confirmations = 0
	}
	g.fallenTo, g.fellAt, g.floor = g.capacity, now, min(g.floor, g.capacity)
}

func agree(a, b float64) bool { return max(a, b) <= agreement*min(a, b) }
