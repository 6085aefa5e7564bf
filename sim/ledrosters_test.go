package sim

import (
	"testing"

	"harborline/internal/identity"
)

func TestHostsThatAreUpAndDoNotSyncCountTheirSpaceOnce(t *testing.T) {
	w, n := newBureau(t, 3)
	count := func(answering ...*peer) (spaces int) {
		up := map[identity.DeviceID]bool{}
		for _, host := range answering {
			up[host.id] = true
		}
		for _, host := range answering {
			spaces += len(host.node.LedRosters(up))
		}
		return spaces
	}
	w.net.split(n.hosts[0])
	w.run(pastLease)
	for _, answering := range [][]*peer{n.hosts, n.hosts[:1], n.hosts[1:]} {
		if spaces := count(answering...); spaces != 1 {
			t.Errorf("%v count %d spaces", answering, spaces)
		}
	}
}
