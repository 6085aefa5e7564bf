package status

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

func TestNoInternetIsToldFromFullHostsAndFromAnUpgrade(t *testing.T) {
	type hosts = []replicate.PeerStatus
	away, well := replicate.PeerStatus{Host: true}, replicate.PeerStatus{Host: true, Connected: true}
	full, old := replicate.PeerStatus{Host: true, Connected: true, NoRoom: true}, replicate.PeerStatus{Host: true, Connected: true, Parked: true}
	online := surroundings{attached: true}
	for i, c := range []struct {
		peers  hosts
		state  freshness.State
		around surroundings
		want   schema.Obstacle
	}{
		{hosts{well, full, away}, freshness.Current, online, ""},
		{hosts{away, away, away}, freshness.Connecting, surroundings{}, ""},
		{nil, freshness.Offline, surroundings{}, ""},
		{hosts{away, away, away}, freshness.Offline, surroundings{}, schema.NoInternet},
		{hosts{away, {Connected: true}}, freshness.CutOff, surroundings{}, schema.NoInternet},
		{hosts{away, away, away}, freshness.Offline, online, schema.HostsOutOfReach},
		{hosts{full, away, away}, freshness.CutOff, online, schema.HostsOutOfReach},
		{hosts{full, full, well}, freshness.CutOff, online, schema.HostsFull},
		{hosts{full}, freshness.Current, online, schema.HostsFull},
		{hosts{old, old, well}, freshness.CutOff, online, schema.UpgradeNeeded},
		{hosts{away, away, away}, freshness.Offline, surroundings{mismatch: true}, schema.UpgradeNeeded},
	} {
		status := replicate.SpaceStatus{Membership: authority.Member, Peers: c.peers, Freshness: freshness.Report{State: c.state}}
		if got := obstacleOf(status, c.around); got != c.want {
			t.Errorf("case %d: got %q, want %q", i, got, c.want)
		}
	}
}
