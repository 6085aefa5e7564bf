package freshness_test

import (
	"testing"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

func TestAHostThatHearsLateOfOtherHostsIsNotCurrentWhileItCompares(t *testing.T) {
	hosts := hostsIn(0b111)
	s := freshness.Situation{Now: time.Unix(1000, 0), Self: hosts[0], Hosting: true, Voters: freshness.Voters{Steady: hosts[:1], Senior: hosts[0]}, Others: 2}
	c := freshness.NewCopy(s.Now, s.Now, false)
	c.Trust(s.Now)
	step := func(want freshness.State) {
		t.Helper()
		c.Step(s, []freshness.Part{{Situation: s}})
		if got := c.Overall(s.Now).State; got != want {
			t.Fatalf("the host is %v, want %v", got, want)
		}
	}
	c.Step(s, []freshness.Part{{Situation: s}})
	step(freshness.Current)
	s.Voters.Changing = hosts[1:]
	s.Peers = []freshness.Peer{{ID: hosts[1], Role: freshness.Host, Progress: freshness.Comparing, Says: protocol.Witness | protocol.Ready}}
	step(freshness.Fetching)
	s.Peers[0].Progress = freshness.Matched
	step(freshness.Current)
	s.Peers[0].Progress = freshness.Comparing // Among the hosts that it has counted on, a short comparison changes nothing.
	step(freshness.Current)
}
