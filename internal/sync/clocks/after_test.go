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
