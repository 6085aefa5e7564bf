package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline/tools/slow"
)

// On an overloaded machine every timer and every echo is late, which looks like a queue at any pace.
func TestABusyMachineDoesNotThrottleItsUplink(t *testing.T) {
	for _, mbit := range []float64{100, 1000} {
		for seed := range uint64(8) {
			b := newBench(mbit)
			b.rand, b.noise, b.late = rand.New(rand.NewPCG(seed, 2)), 150*time.Millisecond, 40*time.Millisecond
			readers := b.readers(200, Large)
			for _, r := range readers {
				r.send(1 << 30)
			}
			b.run(10 * time.Second)
			before := total(readers)
			b.run(10 * time.Second)
			if sent := (total(readers) - before) / 10 * 8 / 1e6; sent < 50 {
				t.Errorf("with seed %d it sends %.0f of %v Mbit/s", seed, sent, mbit)
			}
		}
	}
}

func TestAStallOfEveryReaderLeavesTheCapacityAlone(t *testing.T) {
	b := newBench(100)
	readers := b.readers(40, Large)
	for _, r := range readers {
		r.send(1 << 30)
	}
	b.run(10 * time.Second)
	for step := range 40 {
		for _, r := range readers {
			r.trip = 40*time.Millisecond + time.Duration(min(step, 20)%20)*30*time.Millisecond
		}
		if b.run(50 * time.Millisecond); b.Load(b.now).Capacity < 0.85*b.rate {
			t.Fatalf("after %d steps the estimate is %.2f of the uplink", step, b.Load(b.now).Capacity/b.rate)
		}
	}
}

// Readers that are short of CPU each have a queue of their own, however slowly the host sends.
func TestReadersThatGrowBusyDoNotRatchetTheCapacityDown(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(8) {
		b := newBench(100)
		b.rand = rand.New(rand.NewPCG(seed, 2))
		readers := b.readers(200, Large)
		for _, r := range readers {
			r.send(1 << 30)
		}
		b.run(10 * time.Second)
		b.noise = 600 * time.Millisecond
		for second := range 40 {
			if b.run(time.Second); b.gauge.capacity() < 0.7*b.rate {
				t.Fatalf("with seed %d, after %d s the estimate is %.2f of the uplink", seed, second, b.gauge.capacity()/b.rate)
			}
		}
	}
}
