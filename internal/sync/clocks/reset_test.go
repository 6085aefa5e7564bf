package clocks

import (
	"testing"
	"time"

	"harborline/internal/base/flat"
)

// The first host voted 3 s before the item was held. The second host's clock was set ahead for its vote, and set again since.
func TestTwoResetsOfOneClockDoNotHideAnothersEarlierVote(t *testing.T) {
	const day = 24 * time.Hour
	held := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	date := Date{Readings: []Reading{{Host: 2, At: held.UnixNano(), Run: 20}, {Host: 1, At: held.UnixNano(), Run: 10}}}
	ballot := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{
		{Host: 1, At: held.Add(-3 * time.Second), Run: 10},
		{Host: 2, At: held.Add(365 * day), Run: 21},
		{Host: 3, At: held.Add(12 * time.Second), Run: 30},
	}}
	judge := Present{Now: held.Add(13 * time.Second), Offsets: map[Host]Offset{
		1: {Run: 10}, 2: {Least: 100 * day, Most: 100 * day, Run: 22}, 3: {Run: 30},
	}}

	if verdict := judge.Judge(Held{Date: date, Claimed: held}, ballot); verdict != NotBefore {
		t.Errorf("the verdict is %d", verdict)
	}
}

// The two hosts that voted have gone, so their clocks cannot be compared again.
func TestAVoteByAHostThatHasGoneIsLaterOnlyBeyondAllDrift(t *testing.T) {
	held := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	var compared Comparison
	asked := held.Add(-time.Minute)
	compared.Add(asked, asked, asked)
	for _, c := range []struct {
		after time.Duration
		run   Run
		want  Verdict
	}{{5 * time.Second, 1, Before}, {3 * time.Second, 1, Open}, {time.Hour, 2, Open}} {
		date := Date{Witness: true, Doubt: compared.Doubt(held), Readings: []Reading{{Host: 1, At: held.UnixNano()}}}
		ballot := Ballot{Hosts: []Host{1, 2, 3}, Senior: 2}
		for _, host := range ballot.Hosts[1:] {
			date.Readings = append(date.Readings, Reading{Host: host, At: compared.Latest(held).UnixNano(), Run: 1})
			ballot.Votes = append(ballot.Votes, Vote{Host: host, At: held.Add(c.after), Run: c.run})
		}
		encoded := flat.NewReader(date.AppendTo(nil))
		judge := Present{Now: held.Add(2 * time.Hour), Offsets: map[Host]Offset{1: {}}}
		if got := judge.Judge(Held{Date: ReadDate(&encoded), Claimed: held}, ballot); got != c.want {
			t.Errorf("for votes %v later, in run %d, the verdict is %d", c.after, c.run, got)
		}
	}
}

// Host 1 got a late edit 3 s after hosts 2 and 3 had voted. It had compared no clock, and that of host 3 is 30 s ahead.
// Nine minutes of drift have since moved each offset by more than those 3 s.
func TestDriftDoesNotHideAVoteThatTwoClocksPutFirst(t *testing.T) {
	voted := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	date := Date{Readings: []Reading{{Host: 1, At: voted.Add(3 * time.Second).UnixNano(), Run: 1}}}
	ballot := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{
		{Host: 2, At: voted, Run: 1}, {Host: 3, At: voted.Add(30 * time.Second), Run: 1}, {Host: 1, At: voted.Add(time.Minute), Run: 1},
	}}
	judge := Present{Now: voted.Add(9 * time.Minute), Offsets: map[Host]Offset{
		1: {Least: 4 * time.Second, Most: 4 * time.Second, Run: 1}, 2: {Run: 1}, 3: {Least: 25 * time.Second, Most: 25 * time.Second, Run: 1},
	}}

	if judge.Judge(Held{Date: date, Claimed: voted.Add(2 * time.Second)}, ballot) == Before {
		t.Error("the late edit counts")
	}
}

// The judge, host 1, saved a write and has restarted since, so it has no claim. It had compared its clock with that of host 2 alone.
// Host 3 is needed to show that the cut was not confirmed, and voted a minute after the date.
func TestAnotherHostsReadingStandsInForAClaimThatARestartForgot(t *testing.T) {
	held := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		slow, doubt time.Duration
		want        Verdict
	}{
		"its clock was right":                        {0, time.Second, Before},
		"its clock was slow, and has been put right": {2 * time.Minute, time.Second, Open},
		"the reading may be off by more":             {0, 2 * time.Minute, Open},
		"the date does not say by how much":          {0, 0, Open},
	} {
		date := Date{Witness: true, Doubt: c.doubt, Readings: []Reading{{Host: 1, At: held.UnixNano(), Run: 1}, {Host: 2, At: held.Add(c.slow).UnixNano(), Run: 1}}}
		ballot := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{{Host: 3, At: held.Add(time.Minute), Run: 1}}}
		judge := Present{Now: held.Add(5 * time.Minute), Offsets: map[Host]Offset{1: {Run: 2}, 2: {Run: 2}, 3: {Run: 1}}}
		if got := judge.Judge(Held{Date: date}, ballot); got != c.want {
			t.Errorf("%s: the verdict is %d", name, got)
		}
	}
}
