package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

func TestAnAuthorWhoHasLostTheStoreReadsWhileTheirOwnHistoryComesBack(t *testing.T) {
	slow.Test(t)
	t.Run("in one run", func(t *testing.T) { playOwnHistoryComingBack(t, func(*peer) {}) })
	t.Run("with a restart", func(t *testing.T) {
		playOwnHistoryComingBack(t, func(author *peer) {
			author.w.run(2 * time.Second)
			author.restartWithAll()
		})
	})
}

func playOwnHistoryComingBack(t *testing.T, meanwhile func(author *peer)) {
	w, a := newOldRoom(t, 3)
	w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
	w.run(5 * time.Second)
	for _, host := range a.hosts {
		host.uplink.rate = mbit(1)
	}
	a.newcomer = a.ben
	a.ben.wipe()
	meanwhile(a.ben)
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
