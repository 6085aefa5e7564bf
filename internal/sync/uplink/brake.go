package uplink

import "time"

// brake slows what can wait while all paths meet a queue. It covers what the capacity is too high by.
// The zero value has met none.
type brake struct {
	at time.Time
	// foreign is the queue that slowing down did not clear. It is on the echoes' way back, or a neighbour's.
	foreign time.Duration
	// excess is the rest of the last queue. trim grows for as long as there is any that is not falling.
	excess time.Duration
	trim   float64
}

func (b *brake) take(now time.Time, queue time.Duration) {
	passed := min(now.Sub(b.at), drainTime).Seconds()
	was := b.excess
	b.at, b.excess = now, max(queue-b.foreign-spareQueue, 0)
	if b.excess == 0 {
		b.trim = max(b.trim-passed*mostTrim/releaseAfter.Seconds(), 0)
	} else if b.excess > was-minGrowth {
		b.trim += passed * mostTrim / trimAfter.Seconds()
	}
	wavering := queue * 3 / 2
	if b.trim >= mostTrim {
		b.foreign, b.excess, b.trim = wavering, 0, 0
	} else if wavering < b.foreign {
		b.foreign -= time.Duration(float64(b.foreign-wavering) * passed / trimAfter.Seconds())
	}
}

// factor is what the pace is multiplied by.
func (b *brake) factor(now time.Time) float64 {
	if now.Sub(b.at) >= drainTime {
		return 1 - b.trim
	}
	return max(1-b.trim-b.excess.Seconds()/drainTime.Seconds(), hardestBrake)
}
