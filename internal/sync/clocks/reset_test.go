package clocks

import (
	"testing"
	"time"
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
