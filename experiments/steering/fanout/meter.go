package fanout

import (
	"math"
	"time"
)

// Gauge measures a space's Traffic, over about the last few seconds.
type Gauge struct {
	// bytes fades with time. It was last added to at, and first since the space was quiet at since.
	bytes, size float64
	at, since   time.Time
}

// Add counts one write.
func (g *Gauge) Add(now time.Time, bytes int) {
	size := float64(min(bytes, urgentWrite))
	if g.Traffic(now) == (Traffic{}) {
		*g = Gauge{size: size, at: now, since: now}
	}
	g.size += (size - g.size) / sizeSpan
	g.bytes, g.at = g.bytes*faded(now.Sub(g.at))+float64(bytes), now
}

// Traffic returns the space's traffic. It is zero once the space has fallen quiet.
func (g *Gauge) Traffic(now time.Time) Traffic {
	if g.at.IsZero() || now.Sub(g.at) >= QuietAfter {
		return Traffic{}
	}
	span := meterSpan.Seconds() * (1 - faded(max(now.Sub(g.since), shortestSpan)))
	return Traffic{Size: g.size, Rate: g.bytes * faded(now.Sub(g.at)) / span}
}

// Taken returns the bytes a second that so many copies of each write take. Even a quiet space
// takes a little, so that those which are only standing by do not all pick the same carriers.
func (g *Gauge) Taken(now time.Time, copies int) float64 {
	return float64(copies) * max(g.Traffic(now).Rate, urgentWrite/meterSpan.Seconds())
}

func faded(d time.Duration) float64 { return math.Exp(-max(d, 0).Seconds() / meterSpan.Seconds()) }

// Steady is wary of the readings of an uplink's capacity. One that is too high draws readers that the uplink cannot serve.
type Steady struct {
	capacity float64
	at       time.Time
}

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
		kept := math.Exp(-now.Sub(s.at).Seconds() / steadySpan.Seconds())
		s.capacity = min(kept*s.capacity+(1-kept)*reading, fastest)
	}
	s.at = now
	return s.capacity
}
