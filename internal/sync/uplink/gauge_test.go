package uplink

import (
	"testing"
	"time"
)

// If the clock goes back, a write seems to have left before its burst began.
func TestBytesThatSeemToLeaveInNoTimeProveNoCapacity(t *testing.T) {
	const capacity = 1e6
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, took := range []time.Duration{-spareQueue, -2 * spareQueue, -time.Second} {
		var g gauge
		g.begin(now, capacity)
		if g.prove(now, now, 100_000, took); g.capacity() != capacity {
			t.Errorf("bytes that left in %v set the capacity to %v", took, g.capacity())
		}
	}
}
