package uplink

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const packet = 1448

// transmitPackets is transmit for a router that drops. An echo waits until nothing on its path is missing.
func (r *reader) transmitPackets() {
	u := r.socket[0]
	for r.socket = nil; u.bytes > 0; u.bytes -= packet {
		r.cross(min(u.bytes, packet), r.trip*5/4)
	}
	if u.marked {
		r.held++
	}
	r.echoHeld()
}

func (r *reader) cross(bytes int, patience time.Duration) {
	b := r.b
	if b.empty.Sub(b.now) < b.drops+b.allowance && b.rand.Float64() >= b.strays {
		b.empty = later(b.empty, b.now).Add(seconds(bytes, b.rate))
		r.drained = later(later(r.drained, b.now), b.empty.Add(-b.allowance))
		return
	}
	r.missing++
	b.at(later(b.now, b.empty).Add(patience+time.Duration(b.rand.Int64N(int64(patience)))), func() {
		r.missing, r.again = r.missing-1, r.again+uint64(bytes)
		r.cross(bytes, min(2*patience, time.Second))
		r.echoHeld()
	})
}

func (r *reader) echoHeld() {
	for b := r.b; r.missing == 0 && r.held > 0; r.held-- {
		r.echoAt = later(r.echoAt, later(r.drained, b.now).Add(r.trip+time.Duration(b.rand.Int64N(int64(b.noise)+1))))
		b.at(r.echoAt, func() { r.Resent(r.again); b.Echo(b.now, b.now, &r.Sender); r.pump() })
	}
}

// host writes at random to audiences of 5 to 60 for a while, with half of the uplink. It returns the share
// of the bytes that was sent again, and the mean estimate as a share of the uplink.
func (b *bench) host(small, large []*reader, length time.Duration) (resent, estimate float64) {
	sums := func() (sent, again float64) {
		for i := range small {
			sent, again = sent+float64(small[i].got+large[i].got), again+float64(small[i].again+large[i].again)
		}
		return sent, again
	}
	sentBefore, againBefore := sums()
	for end := b.now.Add(length); b.now.Before(end); {
		readers, size, count := small, int(36e3*math.Exp(b.rand.NormFloat64()*0.6)), 5+int(55*math.Pow(b.rand.Float64(), 2))
		if size > SmallWrite {
			readers = large
		}
		from := b.rand.IntN(len(readers) - count)
		for _, r := range readers[from : from+count] {
			r.send(size)
		}
		if idle := readers[b.rand.IntN(len(readers))]; len(idle.marks) == 0 {
			idle.write(20, true)
		}
		gap := time.Duration(b.rand.ExpFloat64() * float64(seconds(2e6, b.rate)))
		b.run(gap)
		estimate += b.Load(b.now).Capacity / b.rate * gap.Seconds() / length.Seconds()
	}
	sent, again := sums()
	return (again - againBefore) / (sent - sentBefore), estimate
}

func droppingBench(seed uint64, drops time.Duration, strays float64) (b *bench, small, large []*reader) {
	b = newBench(100)
	b.rand, b.drops, b.strays, b.allowance, b.noise = rand.New(rand.NewPCG(seed, 0)), drops, strays, 10*time.Millisecond, 8*time.Millisecond
	return b, b.readers(100, Small), b.readers(100, Large)
}

func TestACapacityThatLosesPacketsIsSoonLowered(t *testing.T) {
	for seed := range uint64(3) {
		b, small, large := droppingBench(seed, 20*time.Millisecond, 0)
		b.gauge.begin(b.now, 1.5*b.rate)
		b.host(small, large, 15*time.Second)
		if resent, estimate := b.host(small, large, 20*time.Second); resent > 0.02 || estimate < 0.85 || estimate > 1.1 {
			t.Errorf("seed %d: it sends %.1f%% again, at an estimate of %.2f", seed, 100*resent, estimate)
		}
	}
}

func TestPacketsThatAreLostAtAnyPaceLeaveTheCapacityAlone(t *testing.T) {
	for seed := range uint64(3) {
		b, small, large := droppingBench(seed, 100*time.Millisecond, 0.01)
		b.gauge.begin(b.now, b.rate)
		if _, estimate := b.host(small, large, 30*time.Second); estimate < 0.9 {
			t.Errorf("seed %d: the estimate is %.2f", seed, estimate)
		}
	}
}

// Its samples are too low to agree with it, and any reading of a short burst speaks against a fall.
func TestACapacityThatIsAFifthTooHighDoesNotLast(t *testing.T) {
	const seeds = 6
	mean := 0.0
	for seed := range uint64(seeds) {
		b, small, large := droppingBench(seed, 100*time.Millisecond, 0)
		b.gauge.begin(b.now, 1.2*b.rate)
		b.host(small, large, 15*time.Second)
		_, estimate := b.host(small, large, 10*time.Second)
		mean += estimate / seeds
	}
	if mean < 0.95 || mean > 1.05 {
		t.Errorf("the estimate is %.2f of the uplink", mean)
	}
}

func TestAFloodOfFirstWritesWaitsHereAndNotInTheRouter(t *testing.T) {
	for _, mbit := range []float64{100, 10_000} {
		b := newBench(mbit)
		readers := b.readers(120, Small)
		began := b.now
		b.fanOut(readers, 1)
		if queue, over := slices.Max(b.queues), b.empty.Sub(began)-seconds(len(readers)*44_000, b.rate); queue > 200*time.Millisecond || over > 60*time.Millisecond {
			t.Errorf("at %v Mbit/s the router holds %v, and the last copy is %v late", mbit, queue, over)
		}
	}
}

func TestOnlyALowCapacityThatNothingBoreOutIsForgotten(t *testing.T) {
	for _, writes := range []int{1, 20} {
		b := newBench(10)
		b.fanOut(b.readers(20, Small), writes)
		if guessing := b.Guessing(); guessing != (writes == 1) {
			t.Errorf("after %d writes, guessing is %v", writes, guessing)
		}
		b.run(staleAfter)
		if b.Tick(b.now); (b.Load(b.now).Capacity == 0) != (writes == 1) {
			t.Errorf("after %d writes and a pause, the capacity is %.0f", writes, b.Load(b.now).Capacity)
		}
	}
}

func TestAShortBurstThatIsLetThroughIsNoFirstCapacity(t *testing.T) {
	for seed := range uint64(20) {
		b, small, large := droppingBench(seed, 100*time.Millisecond, 0)
		b.allowance = 25 * time.Millisecond
		for i := 0; i < 500 && !b.gauge.full; i++ {
			b.host(small, large, time.Millisecond)
		}
		if first := b.Load(b.now).Capacity / b.rate; first > 1.5 {
			t.Errorf("seed %d: it is %.2f times the uplink", seed, first)
		}
	}
}
