package sim

import (
	"testing"
	"time"

	"harborline/internal/sync/item"
)

// Ben has shown the edit, and disputes it when no verdict comes in time. His own receipt then shows it to be late.
func TestALateEditIsNotLeftDisputedBecauseItsJudgesWereSlow(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.ben)
	w.run(15 * time.Second)
	n.cut(n.ada)
	w.run(20 * time.Second)
	late := n.edit()
	n.ada.crash()
	w.run(5 * time.Second)
	w.net.heal()
	w.net.split(n.hosts[0], n.ben) // That host still has a lease, and cannot judge.
	if w.run(50 * time.Second); len(n.ben.node.Reader.Items(n.id, n.root, item.Verdict)) == 0 || !late.disputedOn(n.ben) {
		t.Fatal("he has signed no dispute")
	}
	w.net.heal()
	w.run(2 * time.Minute)
	for _, p := range []*peer{n.owner, n.ben, n.cam} {
		if !late.lateOn(p) {
			t.Errorf("on %s it is not late; it is disputed: %t", p, late.disputedOn(p))
		}
	}
	n.checkRestartChangesNothing()
}
