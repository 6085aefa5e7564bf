package clocks

import (
	"testing"
	"time"
)

func TestAWriteIsLateOnlyIfTwoMeasuresSaySo(t *testing.T) {
	const saver, voter = 1, 2
	voted := time.Unix(1_000_000, 0)
	ballot := Ballot{Hosts: []Host{saver, voter}, Votes: []Vote{{Host: voter, At: voted}}}
	for name, c := range map[string]struct {
		// The write was held so long after the vote, by the date's reading of the voter's clock and by the other clocks.
		reading, others time.Duration
		voterGone, late bool
	}{
		"both say so":                      {reading: 5 * time.Second, others: 5 * time.Second, late: true},
		"a slow answer spoilt the reading": {reading: 12 * time.Second, others: -8 * time.Second},
		"the clocks have drifted since":    {reading: -time.Second, others: 5 * time.Second},
		"it is within a round trip":        {reading: 100 * time.Millisecond, others: 100 * time.Millisecond},
		"the voter cannot be asked again":  {reading: time.Minute, others: time.Minute, voterGone: true},
	} {
		present := Present{Now: voted.Add(time.Hour), Offsets: map[Host]Offset{saver: {}, voter: {Path: 200 * time.Millisecond}}}
		if c.voterGone {
			delete(present.Offsets, voter)
		}
		held := Held{Claimed: voted.Add(c.others), Date: Date{Doubt: time.Second, Readings: []Reading{
			{Host: saver, At: voted.Add(c.others).UnixNano()}, {Host: voter, At: voted.Add(c.reading).UnixNano()}}}}
		if late := present.After(held, ballot); late != c.late {
			t.Errorf("where %s, it is late: %t", name, late)
		}
	}
}

func TestAClockThatCannotBeComparedIsTakenToBeAsFarOffAsTheOthers(t *testing.T) {
	const gone, ahead, behind = 1, 2, 3
	voted := time.Unix(1_000_000, 0)
	ballot := Ballot{Hosts: []Host{gone, ahead, behind}, Votes: []Vote{{Host: ahead, At: voted}, {Host: behind, At: voted.Add(-6 * time.Second)}}}
	present := Present{Now: voted.Add(140 * time.Second), Offsets: map[Host]Offset{ahead: {}, behind: {Least: -6 * time.Second, Most: -6 * time.Second}}}
	held := Held{Claimed: voted.Add(-time.Second / 2), Date: Date{Readings: []Reading{{Host: gone, At: voted.Add(-6200 * time.Millisecond).UnixNano()}}}}
	if present.Judge(held, ballot) == Before {
		t.Error("it is first by less than the clocks disagree")
	}
}

// drifting is a clock that starts some way ahead of the true time, and gains at some rate.
type drifting struct {
	ahead time.Duration
	rate  float64
}

func (d drifting) at(since time.Duration) time.Time {
	return time.Unix(1_000_000, 0).Add(since + d.ahead + time.Duration(d.rate*float64(since)))
}

// compared returns what a peer with a true clock knows of it from questions at some times. The first answer is held up.
func (d drifting) compared(heldUp time.Duration, times ...time.Duration) *Comparison {
	const oneWay = 20 * time.Millisecond
	var c Comparison
	for _, asked := range times {
		c.Add(drifting{}.at(asked), d.at(asked+oneWay), drifting{}.at(asked+2*oneWay+heldUp))
		heldUp = 0
	}
	return &c
}

func TestNoDriftMakesAWriteLateThatCameFirst(t *testing.T) {
	const saver, voter = 1, 2
	const saved, judged = 80 * time.Second, 140 * time.Second
	for _, rate := range []float64{-0.06, -0.02, 0, 0.02, 0.06} {
		for _, ahead := range []time.Duration{-30 * time.Second, 0, 30 * time.Second} {
			for _, read := range []bool{true, false} {
				theirs, at := drifting{ahead, rate}, drifting{}.at(saved)
				date := Date{Witness: true, Readings: []Reading{{Host: saver, At: at.UnixNano()}}}
				if c := theirs.compared(50*time.Millisecond, 0, 5*time.Second); read {
					date.Readings = append(date.Readings, Reading{Host: voter, At: c.Latest(at).UnixNano()})
					date.Doubt, date.Slack = c.Doubt(at), c.Slack(at)
				}
				present := Present{Now: drifting{}.at(judged), Offsets: map[Host]Offset{saver: {}, voter: theirs.compared(0, judged).Offset()}}
				late := func(voted time.Duration) bool {
					return present.After(Held{Date: date, Claimed: at}, Ballot{Votes: []Vote{{Host: voter, At: theirs.at(voted)}}})
				}
				if late(saved+10*time.Millisecond) || !late(saved-time.Minute) {
					t.Errorf("%+v, read %t: just before the vote it is late: %t; a minute after: %t", theirs, read, late(saved+10*time.Millisecond), late(saved-time.Minute))
				}
			}
		}
	}
}

func TestTheVotesOfHostsThatHaveGoneAreOrderedByTheLastComparison(t *testing.T) {
	const saver, gone, alsoGone = 1, 2, 3
	const voted = 100 * time.Second
	for _, theirs := range []drifting{{}, {time.Hour, 0.06}, {-time.Hour, -0.06}} {
		for name, c := range map[string]struct {
			saved           time.Duration
			voteRun, ownRun Run
			first           bool
		}{
			"well before":            {saved: voted - 30*time.Second, first: true},
			"just after":             {saved: voted + 10*time.Millisecond},
			"the voters had started": {saved: voted - 30*time.Second, voteRun: 1},
			"the saver has started":  {saved: voted - 30*time.Second, ownRun: 1},
		} {
			last := theirs.compared(0, voted+time.Minute)
			present := Present{Now: drifting{}.at(voted + 2*time.Minute), Offsets: map[Host]Offset{saver: {Run: c.ownRun}}, Parted: map[Host]*Comparison{gone: last, alsoGone: last}}
			ballot := Ballot{Hosts: []Host{saver, gone, alsoGone}, Votes: []Vote{{gone, theirs.at(voted), c.voteRun}, {alsoGone, theirs.at(voted), c.voteRun}}}
			at := drifting{}.at(c.saved)
			if first := present.Judge(Held{Date: Date{Readings: []Reading{{Host: saver, At: at.UnixNano()}}}, Claimed: at}, ballot) == Before; first != c.first {
				t.Errorf("%+v, %s: it is first: %t", theirs, name, first)
			}
		}
	}
}

// The faces put the write first only because the voters' clocks are ahead, and the offsets only because they have lost since.
func TestClocksThatAreAheadAndSlowMakeNoLateWriteCount(t *testing.T) {
	const saver, voter, other = 1, 2, 3
	const voted, judged = 20 * time.Second, 200 * time.Second
	theirs := drifting{30 * time.Second, -0.02}
	offset := theirs.compared(0, judged).Offset()
	present := Present{Now: drifting{}.at(judged), Offsets: map[Host]Offset{saver: {}, voter: offset, other: offset}}
	ballot := Ballot{Hosts: []Host{saver, voter, other}, Votes: []Vote{{Host: voter, At: theirs.at(voted)}, {Host: other, At: theirs.at(voted)}}}
	for saved, want := range map[time.Duration]bool{0: true, voted + 2*time.Second: false} {
		at := drifting{}.at(saved)
		if first := present.Judge(Held{Date: Date{Readings: []Reading{{Host: saver, At: at.UnixNano()}}}, Claimed: at}, ballot) == Before; first != want {
			t.Errorf("saved %v after the votes, it is first: %t", saved-voted, first)
		}
	}
}

func TestAClockThatWasWrongForOneRunMakesNoWriteLate(t *testing.T) {
	const saver, voter = 1, 2
	saved := drifting{}.at(0)
	present := Present{Now: saved.Add(time.Minute), Offsets: map[Host]Offset{saver: {Run: 3}, voter: {Run: 3}}}
	for name, c := range map[string]struct {
		held Held
		vote Vote
	}{
		"the voter's": {Held{Date: Date{Readings: []Reading{{voter, saved.UnixNano(), 1}}}, Claimed: saved}, Vote{voter, saved.Add(time.Second - time.Hour), 2}},
		"the saver's": {Held{Date: Date{Witness: true, Readings: []Reading{{saver, saved.Add(time.Hour).UnixNano(), 2}}}}, Vote{voter, saved.Add(time.Second), 3}},
	} {
		if present.After(c.held, Ballot{Votes: []Vote{c.vote}}) {
			t.Errorf("with %s, a write from a second before the vote is late", name)
		}
	}
}

func TestAWriteThatIsLateBeyondAllDriftStaysSoAfterTheHostsRestart(t *testing.T) {
	const voter, run = 1, 7
	voted := time.Unix(1_000_000, 0)
	ballot := Ballot{Hosts: []Host{voter}, Votes: []Vote{{Host: voter, At: voted, Run: run}}}
	present := Present{Now: voted.Add(time.Hour), Offsets: map[Host]Offset{voter: {Run: run + 1}}}
	for after, want := range map[time.Duration]bool{10 * time.Second: true, time.Second: false} {
		date := Date{Doubt: time.Second, Slack: time.Millisecond, Readings: []Reading{{Host: voter, At: voted.Add(after).UnixNano(), Run: run}}}
		if late := present.After(Held{Date: date}, ballot); late != want {
			t.Errorf("held %v after the vote, it is late: %t", after, late)
		}
	}
}
