package tree

import (
	"cmp"
	"math"
	"time"
)

// Traffic is a space's live writes.
type Traffic struct {
	// Size is the bytes of a usual write, and Rate the bytes a second that one reader gets.
	Size, Rate float64
}

// clump is the bytes of a write and of those that come with it.
func (t Traffic) clump() float64 { return t.Size + t.Rate*clumpSpan.Seconds() }

// Gauge measures a space's Traffic. It follows a burst at once, and a lull slowly.
type Gauge struct {
	// bytes and burst fade with time. They were last added to at, and first since the space was quiet at since.
	bytes, burst, size float64
	at, since          time.Time
}

// Add counts one write.
func (g *Gauge) Add(now time.Time, bytes int) {
	size := float64(min(bytes, urgentWrite))
	if g.Traffic(now) == (Traffic{}) {
		*g = Gauge{size: size, at: now, since: now}
	}
	g.size += (size - g.size) / sizeSpan
	g.burst = g.burst*faded(now.Sub(g.at), burstSpan) + size
	g.bytes, g.at = g.bytes*faded(now.Sub(g.at), meterSpan)+float64(bytes), now
}

// Traffic returns the space's traffic. It is zero once the space has fallen quiet.
func (g *Gauge) Traffic(now time.Time) Traffic {
	if g.at.IsZero() || now.Sub(g.at) >= QuietAfter {
		return Traffic{}
	}
	span := meterSpan.Seconds() * (1 - faded(max(now.Sub(g.since), shortestSpan), meterSpan))
	burst := (g.burst*faded(now.Sub(g.at), burstSpan) - g.size) / burstSpan.Seconds() / burstNoise
	return Traffic{Size: g.size, Rate: max(burst, g.bytes*faded(now.Sub(g.at), meterSpan)/span)}
}

func faded(d, span time.Duration) float64 { return math.Exp(-max(d, 0).Seconds() / span.Seconds()) }

// Pulse tells a reader when the writes of a busy space have stopped so suddenly that its path may be cut.
type Pulse struct {
	at time.Time
	// writes counts the recent ones, and fades over pulseSpan.
	writes float64
}

// Beat counts one write, and returns when a lull after it would be strange, or zero for never.
func (p *Pulse) Beat(now time.Time) time.Time {
	p.writes, p.at = 1+p.writes*faded(now.Sub(p.at), pulseSpan), now
	if p.writes < fewestBeats {
		return time.Time{}
	}
	return now.Add(min(max(shortestLull, time.Duration(float64(pulseSpan)*strangeGaps/p.writes)), longestLull))
}

// Steady is wary of the readings of an uplink's capacity. One that is too high draws readers that the uplink cannot serve.
type Steady struct {
	capacity float64
	at       time.Time
	// guess is the last reading, if that was no more than a guess. lags is set while the readings are much higher.
	guess float64
	lags  bool
}

// Guess takes a reading that has yet to be borne out. It is planned with as it is, and is no reason to be wary of the next.
func (s *Steady) Guess(reading float64) float64 {
	*s = Steady{guess: reading}
	return reading
}

// Below reports whether a reading is much higher than the capacity to plan with.
func (s *Steady) Below(reading float64) bool {
	return s.capacity > 0 && reading > noticeable*s.capacity
}

// Unsettled reports whether the capacity to plan with may soon change, though the uplink does not.
func (s *Steady) Unsettled() bool { return s.guess > 0 || s.lags }

// Read takes the latest reading, or zero for no known limit, and returns the capacity to plan with.
// It follows a fall at once. Once there has been a limit, it is lifted only by degrees.
func (s *Steady) Read(now time.Time, reading float64) float64 {
	switch {
	case s.capacity == 0, reading > 0 && reading < s.capacity:
		s.capacity = reading
	default:
		if reading == 0 || reading > 2*s.capacity {
			reading = 2 * s.capacity
		}
		kept := faded(now.Sub(s.at), steadySpan)
		s.capacity = min(kept*s.capacity+(1-kept)*reading, fastest)
	}
	s.at, s.guess, s.lags = now, 0, s.Below(reading) && reading < fastest
	return s.capacity
}

// Crowd reports whether so many readers are more than the uplink could serve by itself.
// Fewer need no reserve: nearly every peer hosts such a space, and all would keep readers away that they have room for.
func (s *Steady) Crowd(t Traffic, readers int) bool {
	return float64(readers)*t.Rate > cmp.Or(s.capacity, s.guess, narrowBelow)
}

// Unmeasured returns the capacity to plan with for an uplink that has never been found full, from the most that it has been seen to carry.
// That may be little only because little was offered, which is no reason to take it for narrow.
func Unmeasured(seen float64) float64 {
	if seen == 0 {
		return 0
	}
	return max(seen, narrowBelow)
}

// Width decides whether a host is narrow: too slow to be a primary, where there is a choice.
// That moves all its devices, and a congested uplink reads as a slow one. So for an
// uplink that has been measured as fast, it takes long evidence.
type Width struct {
	narrow, wasFast bool
	// slowSince is set while every reading has been slow.
	slowSince time.Time
}

// Read takes the latest capacity.
func (w *Width) Read(now time.Time, capacity float64) {
	if capacity == 0 || capacity >= narrowBelow {
		w.slowSince, w.wasFast = time.Time{}, w.wasFast || capacity > 0
		w.narrow = w.narrow && capacity > 0 && capacity < broadAbove
		return
	}
	w.slowSince = cmp.Or(w.slowSince, now)
	w.narrow = w.narrow || !w.wasFast || now.Sub(w.slowSince) >= NarrowAfter
}

// Narrow returns the verdict.
func (w *Width) Narrow() bool { return w.narrow }
