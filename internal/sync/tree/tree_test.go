package tree

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	mbit   = 1e6 / 8
	uplink = 100 * mbit
)

var (
	start  = time.Unix(1e9, 0)
	typing = Traffic{Size: 2e3, Rate: 20e3}
	busy   = Traffic{Size: 35e3, Rate: 400e3}
)

func problem(t Traffic, readers, relays int) Problem {
	relay := Carrier{Load: Load{Capacity: uplink}, Hop: 20 * time.Millisecond, Stage: Ready}
	return Problem{Traffic: t, Own: Load{Capacity: uplink}, Readers: readers, Carriers: slices.Repeat([]Carrier{relay}, relays)}
}

// step puts the next shape into effect.
func step(tr *Tree, after time.Duration, p *Problem) Shape {
	s, _ := tr.Grow(start.Add(after), *p)
	for i := range s {
		p.Carriers[i].Readers = s[i]
	}
	p.Kept = p.Readers - s.carried()
	return s
}

func TestATreeGrowsAtOnceForABurstAndGoesAfterIt(t *testing.T) {
	tr, p := &Tree{}, problem(typing, 60, 10)
	if s, call := tr.Grow(start, p); s.carried() > 0 || len(call) < 5 {
		t.Fatalf("for typing the shape is %v, with %v at hand", s, call)
	}
	p.Rate *= 20
	if s := step(tr, time.Second, &p); p.Kept > 5 || slices.Max(s) > 10 {
		t.Errorf("in the burst it is %v", s)
	}
	if p.Traffic = typing; step(tr, 2*time.Second, &p).carried() == 0 || step(tr, 2*time.Second+ShrinkAfter, &p).carried() > 0 {
		t.Error("it went at once, or never")
	}
}

func TestNobodyMovesForANewcomerOrForNoise(t *testing.T) {
	tr, p, luck := &Tree{}, problem(busy, 80, 6), rand.New(rand.NewPCG(1, 2))
	before := step(tr, 0, &p)
	for i := range 30 {
		p.Readers++
		p.Carriers[i%6].Capacity = uplink * (0.95 + luck.Float64()/10)
		after := step(tr, time.Duration(i)*time.Second, &p)
		for k := range after {
			if after[k] < before[k] {
				t.Fatalf("%v became %v", before, after)
			}
		}
		before = after
	}
}

func TestAFullOrNarrowRelayLosesItsReaders(t *testing.T) {
	for _, load := range []Load{{Capacity: uplink / 10}, {Capacity: uplink, Taken: 0.8 * uplink}, {Capacity: uplink, Copies: 25}} {
		tr, p := &Tree{}, problem(busy, 60, 10)
		step(tr, 0, &p)
		if p.Carriers[0].Load = load; step(tr, time.Second, &p)[0] > 0 {
			t.Errorf("at %+v it keeps %d", load, p.Carriers[0].Readers)
		}
	}
}

// Three spaces of five hosts each take half of the same 49 uplinks. Each host hears of the others' moves before its own.
func TestTreesThatShareRelaysComeToRestWithNoneFull(t *testing.T) {
	const hosts, relays = 15, 49
	for seed := range uint64(20) {
		luck := rand.New(rand.NewPCG(seed, 0))
		var trees [hosts]Tree
		var problems [hosts]Problem
		var shares [hosts][]int
		var taken [relays]float64
		for space, rate := range []float64{520e3, 340e3, 260e3} {
			for i, relay := range luck.Perm(relays) {
				shares[5*space+i%5] = append(shares[5*space+i%5], relay)
			}
			for h := 5 * space; h < 5*space+5; h++ {
				problems[h] = problem(Traffic{Size: 35e3, Rate: rate}, 45+luck.IntN(30), len(shares[h]))
			}
		}
		for round := range 10 {
			for _, h := range luck.Perm(hosts) {
				p, before := &problems[h], Shape{}
				for i, relay := range shares[h] {
					before = append(before, p.Carriers[i].Readers)
					taken[relay] -= p.Rate * float64(before[i])
					p.Carriers[i].Taken = taken[relay]
				}
				after := step(&trees[h], 0, p)
				for i, relay := range shares[h] {
					taken[relay] += p.Rate * float64(after[i])
				}
				if round >= 5 && !slices.Equal(before, after) {
					t.Fatalf("seed %d: in round %d, %v became %v", seed, round, before, after)
				}
			}
		}
		if most := slices.Max(taken[:]) / uplink; most > 0.85 {
			t.Errorf("seed %d: a relay is %.0f%% full", seed, 100*most)
		}
	}
}

func TestTheGaugeSeesABurstWithinAQuarterOfASecond(t *testing.T) {
	var g Gauge
	now := start
	write := func(count int, gap time.Duration) float64 {
		for range count {
			now = now.Add(gap)
			g.Add(now, 1000)
		}
		return g.Traffic(now).Rate
	}
	if steady, burst := write(600, 50*time.Millisecond), write(50, 5*time.Millisecond); differ(steady, 20e3) || burst < 2*steady {
		t.Errorf("the rate is %.0f, and then %.0f", steady, burst)
	}
	if g.Traffic(now.Add(QuietAfter)) != (Traffic{}) {
		t.Error("the space never falls quiet")
	}
}

func TestOnlyALullInABusySpaceIsStrange(t *testing.T) {
	for gap, strange := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: true, time.Second: false} {
		var p Pulse
		var lull time.Duration
		for i := range 100 {
			now := start.Add(time.Duration(i) * gap)
			lull = p.Beat(now).Sub(now)
		}
		if (lull >= shortestLull && lull < time.Second) != strange {
			t.Errorf("with gaps of %v, it is strange after %v", gap, lull)
		}
	}
}

func TestCapacityIsSteadiedButFollowsARealChange(t *testing.T) {
	var s Steady
	now := time.Unix(1, 0)
	read := func(mbits float64) float64 {
		now = now.Add(time.Second)
		return s.Read(now, mbits*mbit) / mbit
	}
	if read(0) != 0 || read(3000) != 3000 || read(100) != 100 {
		t.Fatal("the first limit, or a fall, was not taken at once")
	}
	for _, wrong := range []float64{170, 300, 0} {
		if high, next := read(wrong), read(100); high > 125 || next != 100 {
			t.Errorf("a reading of %v made it %v, and the next %v", wrong, high, next)
		}
	}
	for range 60 {
		read(1000)
	}
	if got := read(1000); got < 950 {
		t.Errorf("a minute after a tenfold rise it is %v", got)
	}
}

func TestCongestionDoesNotMakeAHostNarrow(t *testing.T) {
	var w Width
	now := time.Unix(1, 0)
	read := func(mbits float64, lasting time.Duration) bool {
		for end := now.Add(lasting); now.Before(end); now = now.Add(time.Second) {
			w.Read(now, mbits*mbit)
		}
		return w.Narrow()
	}
	got := []bool{read(0, time.Minute), read(10, time.Second), read(100, time.Second), read(10, 90*time.Second), read(10, time.Minute), read(40, time.Hour), read(50, time.Second)}
	if want := []bool{false, true, false, false, true, true, false}; !slices.Equal(got, want) {
		t.Errorf("narrow is %v, not %v", got, want)
	}
}

func TestNobodyMovesForALoadThatSoonPasses(t *testing.T) {
	tr, p := &Tree{}, problem(busy, 60, 10)
	before := step(tr, 0, &p)
	p.Carriers[0].Taken = 0.2 * uplink
	if after := step(tr, time.Second, &p); !slices.Equal(before, after) {
		t.Errorf("%v became %v at once", before, after)
	}
	if after := step(tr, time.Second+Patience, &p); after[0] >= before[0] {
		t.Errorf("the load lasts, and %v becomes %v", before, after)
	}
}

func TestACarrierThatMayBeCutOffKeepsItsReadersAndGetsNoMore(t *testing.T) {
	tr, p := &Tree{}, problem(busy, 40, 6)
	before := step(tr, 0, &p)
	p.Readers, p.Carriers[0].Doubted = 80, true
	if after := step(tr, time.Second, &p); after[0] != before[0] {
		t.Errorf("%v became %v", before, after)
	}
}

// A capacity of zero is one that is not known, so the least claim is a byte a second.
func TestACarrierThatClaimsNothingGetsNobody(t *testing.T) {
	p := problem(busy, 60, 1)
	p.Carriers[0].Capacity = 1
	if s := step(&Tree{}, 0, &p); s.carried() > 0 {
		t.Errorf("the shape is %v", s)
	}
}

func TestACarrierThatOverratesItselfGetsLittleMore(t *testing.T) {
	for rate, claim := range map[float64]float64{44e3: 145 * mbit, 0: 600 * mbit} {
		p := problem(Traffic{Size: 44e3, Rate: rate}, 80, 7)
		p.Carriers[6].Capacity = claim
		if s := step(&Tree{}, 0, &p); s[6] > s[0]+1 {
			t.Errorf("at a rate of %v the shape is %v", rate, s)
		}
	}
}

func TestAHostThatKnowsOnlyAFullRelayCallsOthers(t *testing.T) {
	p := problem(busy, 40, 8)
	p.Carriers[0].Taken = 2 * uplink
	for i := range p.Carriers[1:] {
		p.Carriers[1+i] = Carrier{Hop: p.Carriers[0].Hop}
	}
	if _, call := (&Tree{}).Grow(start, p); len(call) < 4 {
		t.Errorf("it calls %v", call)
	}
}

// The copies for carriers pass those of other spaces, so a write waits behind those once, with carriers or without.
func TestAHostUsesRelaysThatAreAsBusyAsItself(t *testing.T) {
	p := problem(Traffic{Size: 40e3, Rate: 30e3}, 40, 8)
	p.Own.Taken = 0.4 * uplink
	for i := range p.Carriers {
		p.Carriers[i].Taken = p.Own.Taken
	}
	if s := step(&Tree{}, 0, &p); p.Kept > 10 {
		t.Errorf("the shape is %v", s)
	}
}
