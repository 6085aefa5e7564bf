package heartbeat

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

var start = time.Unix(1_700_000_000, 0)

func TestNobodyBeatsUnasked(t *testing.T) {
	var s Sender
	if _, beating := s.Beat(start); beating || s.Due(start.Add(time.Hour)) || s.Rides(start.Add(2*time.Second)) {
		t.Error("a sender that has answered nothing beats")
	}
	var l Listener
	if _, counts := l.Hear(start, 0); counts || l.Expects(start) {
		t.Error("a listener that has had no answer counts on beats")
	}
}

func TestBeatsAreNeverOverdueAndEndWithoutARenewal(t *testing.T) {
	for phase := ms; phase <= time.Second; phase += 37 * ms {
		var s Sender
		s.Answered(start)
		last, beats := start, 0
		for now := start.Add(phase); now.Before(start.Add(time.Minute)); now = now.Add(time.Second) {
			if !s.Due(now) {
				continue
			}
			if since, _ := s.Beat(now); since != now.Sub(start) || now.Sub(last) >= Overdue || beats > 0 && now.Sub(last) != Every {
				t.Fatalf("with ticks at %v, a beat says %v, %v after the last", phase, since, now.Sub(last))
			}
			last, beats = now, beats+1
		}
		if ended := last.Sub(start); ended >= lasts || ended < lasts-Every {
			t.Fatalf("with ticks at %v, the last beat is at %v", phase, ended)
		}
	}
}

func TestABeatThatHasRiddenNeedsNoPacket(t *testing.T) {
	var s Sender
	s.Answered(start)
	if s.Rides(start.Add(time.Second)) || !s.Rides(start.Add(2*time.Second)) {
		t.Fatal("a beat rides at the wrong time")
	}
	if s.Beat(start.Add(2 * time.Second)); s.Due(start.Add(3 * time.Second)) {
		t.Error("another is due a second later")
	}
}

func TestABeatShowsAQueueWhateverTheClocksDo(t *testing.T) {
	const way = 20 * ms
	for _, pace := range []float64{0.94, 1, 1.06} {
		for _, queue := range []time.Duration{0, 400 * ms, 5 * time.Second} {
			var l Listener
			l.Answered(start.Add(2*way), start, 2*way)
			const after = 12 * time.Second
			trip, counts := l.Hear(start.Add(2*way+after+queue), time.Duration(pace*float64(after)))
			if want := 2*way + queue; !counts || trip.Least > want || trip.Most < want || trip.Most-trip.Least > 2*time.Second {
				t.Errorf("at pace %v, a trip of %v reads as %+v", pace, want, trip)
			}
		}
	}
}

func TestBeatsCountOnlyAfterARecentPromptAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*Listener)
		since time.Duration
	}{
		"a slow answer":     {func(l *Listener) { l.Answered(start.Add(2*time.Second), start, 40*ms) }, time.Second},
		"an undated answer": {(*Listener).Forget, time.Second},
		"an old answer":     {func(*Listener) {}, lasts + ms},
	} {
		var l Listener
		l.Answered(start.Add(40*ms), start, 40*ms)
		c.then(&l)
		now := start.Add(2*time.Second + c.since)
		if _, counts := l.Hear(now, c.since); counts || l.Expects(now) || l.HeardAt().Equal(now) {
			t.Errorf("a beat counts after %s", name)
		}
	}
}

func TestNamesWaitForOneBeatAtMost(t *testing.T) {
	var n News[string, int]
	for i := range MaxNames {
		if !n.Name(start.Add(time.Duration(i)*ms), "desk", i) {
			t.Fatal("no room for name", i)
		}
	}
	if n.Name(start, "desk", -1) {
		t.Error("it took one past the limit")
	}
	if n.Rides(start.Add(time.Second)) || !n.Due(start.Add(Every-900*ms)) {
		t.Error("the names are due at the wrong time")
	}
	if names, since := n.TakeNames(); len(names) != MaxNames || !since.Equal(start) || n.Due(start.Add(time.Hour)) {
		t.Errorf("took %d names of %v", len(names), since)
	}
}

func TestASetHasOneSumForManyChanges(t *testing.T) {
	var n News[string, int]
	n.Changed(start, "desk")
	n.Changed(start.Add(5*time.Second), "desk")
	n.Changed(start.Add(10*time.Second), "photos")
	n.Owe("letters")
	if got := n.TakeSums(start.Add(time.Second)); !slices.Equal(got, []string{"letters"}) || n.Owes() {
		t.Errorf("at first: %v", got)
	}
	if ripe := start.Add(sumAfter); !n.Rides(ripe) || n.Due(ripe) || !n.Due(start.Add(sumBy)) {
		t.Error("a sum is due at the wrong time")
	}
	if got := n.TakeSums(start.Add(sumAfter)); !slices.Equal(got, []string{"desk"}) {
		t.Errorf("later: %v", got)
	}
	if got := n.TakeSums(start.Add(time.Hour)); !slices.Equal(got, []string{"photos"}) || n.listed != nil {
		t.Errorf("at last: %v", got)
	}
}

func TestSumsPastTheLimitGoWithTheNextBeat(t *testing.T) {
	var n News[int, int]
	for set := range MaxSums + 1 {
		n.Changed(start, set)
	}
	now := start.Add(sumBy)
	if first := n.TakeSums(now); len(first) != MaxSums || !n.Due(now) || !slices.Equal(n.TakeSums(now), []int{MaxSums}) {
		t.Errorf("the first beat has %d sums, or the last one is lost", len(first))
	}
}
