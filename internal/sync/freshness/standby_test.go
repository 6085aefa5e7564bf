package freshness

import (
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

func TestOnlyAnOwnersWordExcusesTheStandby(t *testing.T) {
	self, visitor, standby, other := identity.DeviceID{1}, identity.DeviceID{2}, identity.DeviceID{3}, identity.DeviceID{4}
	for name, c := range map[string]struct {
		role   Role
		says   protocol.Standing
		absent identity.DeviceID
		want   bool
	}{
		"the owner says so":         {Owner, protocol.OwnsAlone, standby, true},
		"it is a real second owner": {Owner, 0, standby, false},
		"an admin says so":          {Admin, protocol.OwnsAlone, standby, false},
		"another device is absent":  {Owner, protocol.OwnsAlone, other, false},
	} {
		h := newTrio()
		s := Situation{Now: h.now, Self: self, Hosting: true, Lease: time.Minute, Voters: VotersOf([]identity.DeviceID{self}, nil),
			Admins: []identity.DeviceID{visitor, c.absent}, Standby: standby, Peers: []Peer{{ID: visitor, Role: c.role, Progress: Agreed, Says: c.says}}}
		if h.Step(s, []Part{{Situation: s}}); h.Witness() != c.want {
			t.Errorf("%s: the host is a witness: %t", name, !c.want)
		}
	}
}
