package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAnAuthorWhoHasLostTheStoreReadsWhileTheirOwnHistoryComesBack(t *testing.T) {
	w, a := newOldRoom(t, 3)
	w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
	w.run(5 * time.Second)
	for _, host := range a.hosts {
		host.uplink.rate = mbit(1)
	}
	a.newcomer = a.ben
	a.ben.wipe()
	w.within(4*time.Second, "he has a listing", a.listed)
	for range 10 {
		if w.run(300 * time.Millisecond); !a.listed() {
			t.Fatalf("his copy is in the state %v", a.ben.node.Freshness(a.id, a.root).State)
		}
		for path, wr := range a.latest {
			if !a.shows(wr)() {
				t.Fatalf("it does not show the current %s", path)
			}
		}
	}
	a.finish()
}
