package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func newBureauWithNoLease(t *testing.T) (*world, bureau) {
	t.Helper()
	w, n := newBureau(t, 3)
	n.setLease(n.owner, authority.NoLease)
	n.converge(20 * time.Second)
	w.run(pastLease)
	return w, n
}

func TestWithNoLeaseOnlyWhatCameBeforeTheRemovalCounts(t *testing.T) {
	for name, saver := range map[string]func(bureau) *peer{
		"on a host":      func(n bureau) *peer { return n.hosts[0] },
		"on a colleague": func(n bureau) *peer { return n.ben },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureauWithNoLease(t)
			w.net.split(n.ada, saver(n))
			w.run(pastLease)
			early := n.edit()
			w.run(30 * time.Second)
			n.cut(n.ada)
			w.run(30 * time.Second)
			late := n.edit()
			w.run(pastLease)
			w.net.heal()
			if w.run(time.Minute); !early.currentOn(n.owner) || !late.lateOn(n.owner) {
				t.Errorf("the early edit is current: %t; the other is late: %t", early.currentOn(n.owner), late.lateOn(n.owner))
			}
		})
	}
}

func TestAWriteSavedOnAColleagueWhoCouldNotDateItOutlivesHisDisk(t *testing.T) {
	w, n := newBureauWithNoLease(t)
	w.net.split(n.ada, n.ben)
	n.ben.resetClock(0)
	w.run(time.Minute)
	work := n.edit()
	w.net.split(n.ada)
	n.ben.wipe()
	n.cut(n.ada)
	n.ben.crash()
	w.net.heal()
	w.run(time.Minute)
	work.mustBeDisputed(n.owner)
}
