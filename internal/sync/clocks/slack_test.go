package clocks

import (
	"testing"
	"time"
)

// The voter's clock runs slow, and it has started again since its vote. The write came a second after that vote.
func TestTheSlackOfOneReadingExcusesNoOther(t *testing.T) {
	const signer, unseen, voter Host = 1, 2, 3
	at := func(seconds float64) time.Time {
		return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
	}
	held := Held{Claimed: at(277.2), Date: Date{Witness: true, Doubt: 14 * time.Second, Slack: 18 * time.Second,
		Readings: []Reading{{signer, at(277.1).UnixNano(), 1}, {unseen, at(294.6).UnixNano(), 1}, {voter, at(275.8).UnixNano(), 1}}}}
	ballot := Ballot{Hosts: []Host{signer, unseen, voter}, Votes: []Vote{{voter, at(271.1), 1}}, Elected: true}
	const behind = -7700 * time.Millisecond
	now := Present{Now: at(437.5), Offsets: map[Host]Offset{signer: {Run: 1}, voter: {Least: behind, Most: behind, Run: 2, Since: at(437.5)}}}
	if got := now.Judge(held, ballot); got == Before {
		t.Error("the write counts as older than the vote")
	}
}
