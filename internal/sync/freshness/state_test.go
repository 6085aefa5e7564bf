package freshness_test

import (
	"testing"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// A host that is being filled takes writes, so it and a third host may have one that is late in coming from both.
func TestAFillingHostThatLagsKeepsNoOtherCurrent(t *testing.T) {
	const (
		current = protocol.Witness | protocol.Ready | protocol.Current
		filling = protocol.Witness | protocol.CatchingUp
	)
	for _, tc := range []struct {
		name   string
		others []protocol.Standing
		want   freshness.State
	}{
		{"it is prompt", []protocol.Standing{filling, current | protocol.Lagging}, freshness.Current},
		{"the third is prompt", []protocol.Standing{filling | protocol.Lagging, current}, freshness.Current},
		{"there is no third", []protocol.Standing{filling | protocol.Lagging}, freshness.Current},
		{"both lag", []protocol.Standing{filling | protocol.Lagging, current | protocol.Lagging}, freshness.Trailing},
	} {
		t.Run(tc.name, func(t *testing.T) {
			hosts := hostsIn(1<<(len(tc.others)+1) - 1)
			s := freshness.Situation{Now: time.Unix(1000, 0), Self: hosts[0], Hosting: true, Voters: freshness.Voters{Steady: hosts}, Others: 2}
			for _, id := range hosts[1:] {
				s.Peers = append(s.Peers, freshness.Peer{ID: id, Role: freshness.Host, Progress: freshness.Matched, Says: current})
			}
			c := freshness.NewCopy(s.Now, s.Now, false)
			c.Trust(s.Now)
			step := func(want freshness.State) {
				t.Helper()
				c.Step(s, []freshness.Part{{Situation: s}})
				if got := c.Overall(s.Now).State; got != want {
					t.Fatalf("the host is %v, want %v", got, want)
				}
			}
			step(freshness.Current)
			for i, says := range tc.others {
				s.Peers[i].Says = says
			}
			step(tc.want)
		})
	}
}

func TestASpaceIsNotNewAfterASleepInWhichTheClockLostTime(t *testing.T) {
	made := time.Unix(1000, 0)
	c := freshness.NewCopy(made, made, false)
	c.Make(made)
	s := freshness.Situation{Now: made.Add(-time.Second), Voters: freshness.Voters{Steady: hostsIn(1)}, Others: 2}
	c.Wake(made.Add(time.Second), s.Now, time.Hour)
	if state := c.RecordReport(s).State; state.UpToDate() {
		t.Errorf("the records are %v, on nobody's word", state)
	}
}
