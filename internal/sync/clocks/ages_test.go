package clocks

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestGrowthStaysSmallAndNeverAnswersEarly(t *testing.T) {
	const last = 200_000
	var g Growth
	at := func(value uint64) time.Duration { return time.Duration(value) * time.Second }
	forgotten := 0
	for value := range uint64(last) {
		forgotten += len(g.Note(value, Moment{Counted: at(value)}))
	}
	if _, reached := g.Reached(last); len(g.steps) > maxSteps || reached || forgotten+len(g.steps) != last {
		t.Fatalf("it has %d steps, has forgotten %d, and has reached the next value: %t", len(g.steps), forgotten, reached)
	}
	for value := range uint64(last) {
		if by, _ := g.Reached(value); by.Counted < at(value) || by.Counted-at(value) > (at(last)-at(value))/10 {
			t.Fatalf("%d is off by %v", value, by.Counted-at(value))
		}
	}
}

// machine drifts, is rebooted, has its clock set, and is frozen so that only its wall clock moves.
type machine struct {
	Stopwatch
	sample Sample
	rate   float64
}

func (m *machine) pass(d time.Duration, random *rand.Rand) Moment {
	d = time.Duration(float64(d) * m.rate)
	m.sample.Wall += int64(d)
	switch random.IntN(12) {
	case 0:
		m.sample.Boot, m.sample.Uptime = random.Uint64(), time.Duration(random.Int64N(int64(24*time.Hour)))
	case 1:
		m.sample.Uptime, m.sample.Wall = m.sample.Uptime+d, m.sample.Wall+random.Int64N(int64(time.Hour))-int64(time.Hour/2)
	case 2:
	default:
		m.sample.Uptime += d
	}
	return m.Read(m.sample)
}

func TestNoMeetingPutsALaterMomentFirst(t *testing.T) {
	random, shown := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		them, us := &machine{rate: 0.97 + 0.06*float64(random.IntN(2))}, &machine{rate: 0.97 + 0.06*float64(random.IntN(2))}
		var theirs, ours [4]Moment // The first meeting, the two moments, and the second meeting.
		for i := range theirs {
			d := time.Second << random.IntN(12)
			theirs[i], ours[i] = them.pass(d, random), us.pass(d, random)
		}
		shows := func(their, our Moment) bool {
			own := Diary{Now: ours[3], Met: []Meeting{{Sent: theirs[0], Came: ours[0]}}}
			return ChainsTo(our, own, nil).ShowEarlier(their, Meeting{Sent: theirs[3], Came: ours[3]})
		}
		if shows(theirs[2], ours[1]) || shows(theirs[1], ours[1]) {
			t.Fatalf("theirs are %v, and ours %v", theirs, ours)
		} else if shows(theirs[1], ours[2]) {
			shown++
		}
	}
	if shown < 30_000 {
		t.Errorf("only %d earlier moments were shown to be so", shown)
	}
}
