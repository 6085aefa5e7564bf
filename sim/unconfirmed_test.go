package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// Once a host has retired, the others count without it. So its vote must not confirm a second dismissal, or what came before that.
func TestAHostThatIsDismissedTwiceMakesNoMajority(t *testing.T) {
	w, n := newNewsroom(t, 3)
	senior, leaver, third := n.hosts[0], n.hosts[1], n.hosts[2]
	n.watch()
	w.net.split(third, n.owner)
	w.must(n.remove(leaver, leaver, n.root))
	w.must(n.remove(n.owner, n.ben, n.root))
	w.must(n.remove(n.owner, leaver, n.root))
	w.run(5 * time.Second)
	w.net.heal()
	w.net.split(senior)
	w.run(2 * time.Minute)
	if len(n.status(n.owner).Pending) != 2 {
		t.Fatal("a cut was confirmed by one of the two hosts that remain")
	}
	w.net.heal()
	w.within(time.Minute, "the cuts are confirmed", func() bool { return len(n.status(n.owner).Pending) == 0 })
}

func TestCutsThatComeBackAfterACrashStayPending(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(5 * time.Second)
	n.hosts[0].crash()
	n.hosts[1].crash()
	w.run(time.Minute)
	n.owner.disk.SetCapacity(n.owner.disk.Used())
	n.owner.filled, n.owner.everFilled = true, true
	for _, p := range []*peer{n.ada, n.ben} {
		_ = n.remove(n.owner, p, n.root) // It is in force and sent, though it cannot be stored.
	}
	w.run(5 * time.Second)
	n.owner.restart()
	w.run(time.Minute)
	if got := len(n.status(n.owner).Pending); got != 2 {
		t.Fatalf("%d cuts are pending, want 2", got)
	}
}

// A peer that takes another for removed names only the removal as its heads.
func TestAReappointedHostIsNotCurrentOnTheWordOfOneThatTakesItForDismissed(t *testing.T) {
	w, n := newNewsroom(t, 3)
	back := n.hosts[2]
	w.must(n.remove(n.owner, back, n.root))
	w.run(5 * time.Second)
	w.net.split(back, n.owner)
	w.must(n.grant(n.owner, back, n.root, authority.Hold))
	w.must(n.remove(n.ben, n.ben, n.root))
	w.run(2 * time.Minute)
	if !back.graphs[n.id].IsLearner(back.id) {
		t.Fatal("the host has not heard of its appointment")
	}
	n.owner.crash()
	w.net.heal()
	w.within(2*time.Minute, "the host's records are current", func() bool {
		defer back.settle()
		return back.node.RecordFreshness(n.id).State.UpToDate()
	})
	if back.graphs[n.id].Membership(n.ben.id) != authority.Former {
		t.Error("the host calls its records current without a cut that was confirmed long ago")
	}
}
