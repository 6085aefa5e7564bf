package control

import (
	"slices"
	"testing"

	"harborline/load/plan"
)

func TestATreeReachesEveryoneOnceOverConnectionsThatAreMade(t *testing.T) {
	for _, relays := range []int{1, 2, fanOut + 1, 60} {
		var tr tree
		for id := range plan.PeerID(relays + 200) {
			if int(id) < relays {
				tr.relays = append(tr.relays, id)
			} else {
				tr.devices = append(tr.devices, id)
			}
		}
		reached := []plan.PeerID{tr.relays[0]}
		for i := 0; i < len(reached); i++ {
			for _, fed := range tr.below(reached[i]) {
				if !slices.Contains(tr.dialledBy(fed), reached[i]) && !slices.Contains(tr.dialledBy(reached[i]), fed) {
					t.Errorf("with %d relays, %d feeds %d, and neither dials", relays, reached[i], fed)
				}
				reached = append(reached, fed)
			}
		}
		if slices.Sort(reached); !slices.Equal(reached, slices.Concat(tr.relays, tr.devices)) {
			t.Errorf("%d relays reach %v", relays, reached)
		}
	}
}
