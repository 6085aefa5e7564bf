package clocks

import (
	"testing"
	"time"
)

func TestADismissedHostsLaterVoteLetsANewHostsCount(t *testing.T) {
	const saver, fresh, dismissed Host = 1, 2, 3
	saved := time.Unix(1000, 0)
	held := Held{Claimed: saved, Date: Date{Witness: true, Readings: []Reading{{saver, saved.UnixNano()}, {dismissed, saved.UnixNano()}}}}
	present := Present{Now: saved.Add(time.Minute), Offsets: map[Host]Offset{saver: {}, fresh: {}}}
	for lead, want := range map[time.Duration]Verdict{-time.Second: Open, time.Second: Open, 10 * time.Second: Before, time.Hour: Open} {
		b := Ballot{
			Hosts: []Host{saver, fresh, dismissed}, Unsure: []Host{fresh}, Gone: []Host{dismissed}, Senior: saver,
			Votes: []Vote{{fresh, saved.Add(20 * time.Second)}, {dismissed, saved.Add(lead)}},
		}
		if got := present.Judge(held, b); got != want {
			t.Errorf("with a vote %v after the write, the verdict is %v, not %v", lead, got, want)
		}
	}
}
