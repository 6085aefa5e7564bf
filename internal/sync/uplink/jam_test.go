package uplink

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var jamSeeds = flag.Uint64("seeds", 5, "how many seeds the tests of jams play")

// offer sends every reader writes of uneven sizes at uneven times, at a mean of so many Mbit/s in all, for as long as the bench runs.
func (b *bench) offer(readers []*reader, mbit float64) {
	bytes := int(min(30_000*math.Exp(b.rand.NormFloat64()/2), SmallWrite))
	for _, r := range readers {
		r.send(bytes)
	}
	gap := seconds(bytes*len(readers), mbit*1e6/8/(0.5+b.rand.Float64()))
	b.at(b.now.Add(gap), func() { b.offer(readers, mbit) })
}

// until returns how long it takes for something to be so, up to a minute.
func (b *bench) until(so func() bool) (took time.Duration) {
	for ; !so() && took < time.Minute; took += 10 * time.Millisecond {
		b.run(10 * time.Millisecond)
	}
	return took
}

func TestASuddenFallIsFoundAtOnce(t *testing.T) {
	for _, c := range []struct {
		readers           int
		from, to, offered float64
		within            time.Duration
	}{{40, 1000, 25, 70, time.Second}, {10, 200, 25, 70, time.Second}, {100, 1000, 100, 400, time.Second},
		{20, 100, 5, 20, 2 * time.Second}, {20, 200, 25, 38, 2 * time.Second}} {
		var times []time.Duration
		for seed := range *jamSeeds {
			b := newBench(c.from)
			b.rand, b.holds, b.noise = rand.New(rand.NewPCG(seed, 2)), 100*time.Millisecond, 15*time.Millisecond
			b.offer(b.readers(c.readers, Small), c.offered)
			b.run(3 * time.Second)
			b.rate = c.to * 1e6 / 8
			share := func() float64 { return b.Load(b.now).Capacity / b.rate }
			times = append(times, b.until(func() bool { return share() > 0.5 && share() < 1.3 }))
			b.run(6 * time.Second)
			if share() < 0.8 || share() > 1.2 {
				t.Errorf("%+v, seed %d: later the estimate is %.2f of the uplink", c, seed, share())
			}
		}
		if percentile(times, 50) > c.within || slices.Max(times) > 3*c.within { // One write to all may take that long to leave.
			t.Errorf("%+v: the fall is found after a median of %v, and with seed %d after %v", c, percentile(times, 50), slices.Index(times, slices.Max(times)), slices.Max(times))
		}
	}
}

// Each delay grows as a jam's would, on every path at once, but no pause shortens it.
func TestMachinesThatFallBehindAreNotTakenForAFall(t *testing.T) {
	for _, lasts := range []time.Duration{0, 5 * time.Second} {
		for seed := range *jamSeeds {
			b := newBench(200)
			b.rand, b.holds, b.noise = rand.New(rand.NewPCG(seed, 2)), 100*time.Millisecond, 15*time.Millisecond
			readers := b.readers(20, Small)
			b.offer(readers, 70)
			b.run(3 * time.Second)
			delay := func(d time.Duration) {
				for _, r := range readers {
					r.trip = 40*time.Millisecond + d
				}
			}
			for step := range 30 {
				delay(time.Duration(step) * 20 * time.Millisecond)
				b.run(10 * time.Millisecond)
			}
			enough := func() bool { capacity := b.Load(b.now).Capacity; return capacity == 0 || capacity > 0.7*b.rate }
			if b.run(lasts); !enough() {
				t.Errorf("seed %d: while they are behind, the estimate is %.2f of the uplink", seed, b.Load(b.now).Capacity/b.rate)
			}
			b.run(500 * time.Millisecond)
			delay(0)
			if b.run(2 * time.Second); !enough() {
				t.Errorf("seed %d: after they were behind for %v, the estimate is %.2f of the uplink", seed, lasts, b.Load(b.now).Capacity/b.rate)
			}
		}
	}
}

func TestLittleIsWrittenWhileAFallIsBeingMeasured(t *testing.T) {
	b := newBench(10_000)
	b.holds = 100 * time.Millisecond
	readers := b.readers(60, Small)
	b.fanOut(readers, 3)
	b.rate = 25e6 / 8
	before := total(readers)
	for range 4 { // The first of them takes 0.85 s to leave.
		for _, r := range readers {
			r.send(44_000)
		}
		b.run(200 * time.Millisecond)
	}
	if writes := (total(readers) - before) / 60 / 44_000; writes > 1 {
		t.Errorf("%.1f writes have gone to the sockets", writes)
	}
	if b.run(200 * time.Millisecond); math.Abs(b.Load(b.now).Capacity/b.rate-1) > 0.3 {
		t.Errorf("after that one write the estimate is %.2f of the uplink", b.Load(b.now).Capacity/b.rate)
	}
}

func TestOnlyAFloodIsSoonLate(t *testing.T) {
	for _, mbit := range []float64{25, 100} {
		b := newBench(mbit)
		b.fanOut(b.readers(20, Small), 10)
		if b.After(Small, 2*lateAfter, false) != Small || b.After(Small, lateAfter, true) != Late || b.After(Small, latest, false) != Late {
			t.Errorf("at %v Mbit/s a write is late too soon, or never", mbit)
		}
	}
}
