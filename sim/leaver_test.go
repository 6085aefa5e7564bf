package sim

import (
	"testing"
	"time"
)

// A full host may sign the next roster, so the roster does not show that a second disk has the resignation.
func TestAResignationIsNotConfirmedUntilAHostThatStaysHasStoredIt(t *testing.T) {
	w, n := newBureau(t, 2)
	leaver, full := n.hosts[0], n.hosts[1]
	full.disk.SetCapacity(full.disk.Used())
	full.filled = true
	w.must(n.remove(leaver, leaver, n.root))
	confirmed := func() bool { return len(n.status(leaver).Pending) == 0 }
	if w.until(time.Minute, confirmed) {
		t.Fatal("it is confirmed, and only the leaver's disk has it")
	}
	if len(leaver.graphs[n.id].Hosts()) != 1 {
		t.Fatal("the full host has signed no roster")
	}
	full.disk.SetCapacity(-1)
	full.filled = false
	w.within(time.Minute, "it is confirmed once there is room", confirmed)
}
