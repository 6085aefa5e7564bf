package fanout

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const mbit = 1e6 / 8

func idle(mbits float64) Uplink { return Uplink{Capacity: mbits * mbit, Free: mbits * mbit} }

func problem(readers int, own Uplink, carriers ...Uplink) Problem {
	p := Problem{Traffic: Traffic{Size: 44e3, Rate: 44e3}, Own: own, Readers: readers}
	for _, u := range carriers {
		p.Carriers = append(p.Carriers, Carrier{Uplink: u, Hop: 20 * time.Millisecond})
	}
	return p
}

func pool(n int) []Uplink { return slices.Repeat([]Uplink{idle(100)}, n) }

func TestAHostThatIsQuickEnoughKeepsItsReaders(t *testing.T) {
	for name, p := range map[string]Problem{
		"few readers": problem(8, idle(100), pool(4)...),
		"a fast link": problem(80, idle(1000), pool(4)...),
		"no writes":   {Own: idle(1), Readers: 400, Carriers: []Carrier{{Uplink: idle(100)}}},
	} {
		if plan := p.Solve(); plan.Used() != 0 || p.Crowded() {
			t.Errorf("%s: the plan is %v", name, plan)
		}
	}
}

func TestALargeAudienceIsSpreadOverAsManyAsHelp(t *testing.T) {
	p := problem(80, idle(100), pool(30)...)
	plan := p.Solve()
	if p.Wait(plan) > p.Wait(nil)/4 || plan.Used() < 5 || plan.Used() > 12 {
		t.Errorf("%v takes %v, against %v alone", plan, p.Wait(plan), p.Wait(nil))
	}
}

func TestSharesFollowSpeedAndLoad(t *testing.T) {
	p := problem(60, idle(20), idle(2), Uplink{Capacity: 100 * mbit, Free: 40 * mbit}, idle(100), idle(100))
	p.Carriers[3].Busy = 200
	if plan := p.Solve(); plan[0] != 0 || plan[1] == 0 || plan[2] < 3*plan[1]/2 || plan[3] != 0 {
		t.Errorf("the slow, the loaded, the idle and the busy carrier get %v", plan)
	}
}

func TestDealingIsAsGoodAsTryingEveryShare(t *testing.T) {
	for readers := 10; readers <= 60; readers += 5 {
		p := problem(readers, idle(50), idle(30), idle(200))
		least := time.Duration(math.MaxInt64)
		for a := range readers + 1 {
			for b := range readers - a + 1 {
				least = min(least, p.Wait(Plan{a, b}))
			}
		}
		if got := p.Wait(p.Solve()); float64(got) > 1.25*float64(max(least, quickEnough)) {
			t.Errorf("%d readers wait %v, and could wait %v", readers, got, least)
		}
	}
}

func TestACarrierThatClaimsNothingGetsNobody(t *testing.T) {
	if plan := problem(60, idle(100), Uplink{}).Solve(); plan.Used() != 0 {
		t.Errorf("the plan is %v", plan)
	}
}

func TestAPlanGrowsAtOnceAndShrinksLater(t *testing.T) {
	pacer, luck := Pacer{}, rand.New(rand.NewPCG(1, 2))
	now, busy := time.Unix(1, 0), problem(60, idle(100), pool(10)...)
	grown := pacer.Choose(now, luck, busy, make(Plan, 10))
	if grown.Used() == 0 {
		t.Fatal("it did not grow")
	}
	for i := range busy.Carriers {
		busy.Carriers[i].Free *= 1 - 0.1*float64(i%2)
	}
	if plan := pacer.Choose(now, luck, busy, grown); !slices.Equal(plan, grown) {
		t.Errorf("a little more load made %v of %v", plan, grown)
	}
	calm := busy
	calm.Traffic = Traffic{}
	if plan := pacer.Choose(now, luck, calm, grown); !slices.Equal(plan, grown) {
		t.Errorf("it shrank at once, to %v", plan)
	}
	if plan := pacer.Choose(now.Add(ShrinkAfter), luck, calm, grown); plan.Used() != 0 {
		t.Errorf("it has not shrunk: %v", plan)
	}
}

func TestReadersComeBackAtOnceToAnUplinkThatWasMisjudged(t *testing.T) {
	pacer, luck := Pacer{}, rand.New(rand.NewPCG(1, 2))
	now, p := time.Unix(1, 0), problem(60, idle(100), pool(10)...)
	grown := pacer.Choose(now, luck, p, make(Plan, 10))
	p.Own = idle(10_000)
	if plan := pacer.Choose(now, luck, p, grown); grown.Used() == 0 || plan.Used() != 0 {
		t.Errorf("the plan went from %v to %v", grown, plan)
	}
}

func TestAGaugeFollowsTrafficAndFallsQuiet(t *testing.T) {
	var g Gauge
	now := time.Unix(1, 0)
	for range 600 {
		now = now.Add(100 * time.Millisecond)
		g.Add(now, 1<<20)
	}
	if got := g.Traffic(now); got.Size != urgentWrite || math.Abs(got.Rate/(10<<20)-1) > 0.02 {
		t.Errorf("ten files a second are %+v", got)
	}
	if got := g.Traffic(now.Add(QuietAfter)); got != (Traffic{}) {
		t.Errorf("a quiet space has %+v", got)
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

func TestNewReadersGoToTheCarriersThatAreInUse(t *testing.T) {
	pacer, luck := Pacer{}, rand.New(rand.NewPCG(1, 2))
	now, p := time.Unix(1, 0), problem(60, idle(100), pool(10)...)
	before := pacer.Choose(now, luck, p, make(Plan, 10))
	kept := p.left(before)
	p.Readers += 3
	if after := pacer.Choose(now, luck, p, before); after.Used() != before.Used() || p.left(after) != kept {
		t.Errorf("the plan went from %v to %v", before, after)
	}
}

func TestTheCarriersWithMostToSpareAreChosen(t *testing.T) {
	p := problem(60, idle(100), pool(20)...)
	for i := range 10 {
		p.Carriers[i].Free /= 2
	}
	if plan := p.Solve(); plan[:10].Used() > 0 || plan.Used() == 0 {
		t.Errorf("the first ten are half full, and the plan is %v", plan)
	}
}

func TestOnlyALargeQuietAudienceKeepsCarriers(t *testing.T) {
	for readers, want := range map[int]bool{12: false, 60: true} {
		p := problem(readers, idle(100), pool(10)...)
		p.Traffic = Traffic{}
		if plan := p.Expecting().Solve(); plan.Used() > 0 != want {
			t.Errorf("for %d readers the plan is %v", readers, plan)
		}
	}
}

// Twelve hosts of three spaces share forty carriers, and each hears of their loads a step late.
func TestHostsThatShareCarriersComeToRest(t *testing.T) {
	const hosts, carriers, readers, rate = 12, 40, 60, 400e3
	pacers, plans, moves := make([]Pacer, hosts), make([]Plan, hosts), 0
	var load [carriers]int
	luck := rand.New(rand.NewPCG(1, 2))
	for step := range 240 {
		heard := load
		for h := range hosts {
			if step == 0 {
				plans[h] = make(Plan, carriers)
			}
			p := problem(readers, idle(100))
			p.Rate = rate
			at := func(i int) int { return (i + h%4*10) % carriers } // The three spaces start at the same places.
			for i := range carriers {
				u := idle(100)
				u.Free -= float64(heard[at(i)]-plans[h][i]) * rate
				p.Carriers = append(p.Carriers, Carrier{Uplink: u, Hop: 20 * time.Millisecond, Readiness: Called + Readiness(min(plans[h][i], 1))})
			}
			next := pacers[h].Choose(time.Unix(int64(step+1), 0), luck, p, plans[h])
			for i := range next {
				if load[at(i)] += next[i] - plans[h][i]; step >= 100 {
					moves += max(0, next[i]-plans[h][i])
				}
			}
			plans[h] = next
		}
		if busiest, mean := slices.Max(load[:]), hosts*readers/carriers; step >= 119 && busiest > mean*4/3 {
			t.Fatalf("after %d s the carriers have %v", step+1, load)
		}
	}
	if moves > 0 {
		t.Errorf("%d readers moved after the first 100 s", moves)
	}
}

func TestAQuietSpaceKeepsAwayFromCarriersThatStandByForOthers(t *testing.T) {
	p := problem(60, idle(100), pool(20)...)
	for i := range 10 {
		p.Carriers[i].StandingBy = 15
	}
	p.Traffic = Traffic{}
	if plan := p.Expecting().With(p.Carriers).Solve(); plan[:10].Used() > 0 || plan.Used() == 0 {
		t.Errorf("the first ten stand by for others, and the plan is %v", plan)
	}
}

func TestACarrierThatOverratesItselfGetsLittleMore(t *testing.T) {
	p := problem(80, idle(100), append(pool(6), idle(145))...)
	quiet := p
	quiet.Rate, quiet.Carriers = 0, append(slices.Clone(p.Carriers[:6]), Carrier{Uplink: idle(600), Hop: p.Carriers[0].Hop})
	for _, p := range []Problem{p, quiet} {
		if plan := p.With(p.Carriers).Solve(); plan[6] > plan[0]+1 {
			t.Errorf("at a rate of %v the plan is %v", p.Rate, plan)
		}
	}
}
