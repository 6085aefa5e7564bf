package fanout

import (
	"math"
	"time"
)

// Meter measures bytes a second, over about the last few seconds.
type Meter struct {
	rate float64
	at   time.Time
}

// Add counts some bytes.
func (m *Meter) Add(now time.Time, bytes int) {
	m.rate, m.at = m.Rate(now)+float64(bytes)/meterSpan.Seconds(), now
}

// Rate returns the bytes a second.
func (m *Meter) Rate(now time.Time) float64 {
	return m.rate * math.Exp(-max(now.Sub(m.at), 0).Seconds()/meterSpan.Seconds())
}

// Gauge measures a space's Traffic.
type Gauge struct {
	meter Meter
	size  float64
}

// Add counts one write.
func (g *Gauge) Add(now time.Time, bytes int) {
	size := float64(min(bytes, urgentWrite))
	if g.Traffic(now) == (Traffic{}) {
		g.size = size
	}
	g.size += (size - g.size) / sizeSpan
	g.meter.Add(now, bytes)
}

// Traffic returns the space's traffic. It is zero once the space has fallen quiet.
func (g *Gauge) Traffic(now time.Time) Traffic {
	if g.meter.at.IsZero() || now.Sub(g.meter.at) >= QuietAfter {
		return Traffic{}
	}
	return Traffic{Size: g.size, Rate: g.meter.Rate(now)}
}

// Steady smooths the readings of an uplink's capacity, which waver by half and more.
type Steady struct {
	capacity float64
	at       time.Time
}

// Read takes the latest reading, or zero for no known limit, and returns the capacity to plan with.
// It follows a steep fall at once. Once there has been a limit, it is lifted only by degrees.
func (s *Steady) Read(now time.Time, reading float64) float64 {
	switch {
	case s.capacity == 0, reading > 0 && reading < s.capacity/steepFall:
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
