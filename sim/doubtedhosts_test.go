package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

func TestAFullHostSeatsOthersAndStoresThatOnceItHasRoom(t *testing.T) {
	w, n := newBureau(t, 1)
	full := n.hosts[0]
	n.watch()
	full.disk.SetCapacity(full.disk.Used())
	full.filled = true
	n.write(n.ada, n.root, "first")
	for _, host := range n.spare[:2] {
		w.run(time.Second)
		w.must(n.grant(n.owner, host, n.root, authority.Hold))
	}
	work := n.write(n.owner, n.root, "story")
	w.run(30 * time.Second)
	if len(n.owner.graphs[n.id].Hosts()) == 1 || work.state() == replicate.Replicated {
		t.Error("it is still the only host, or the write is called replicated")
	}
	full.disk.SetCapacity(-1)
	n.awaitHosts(append(n.spare[:2:2], full)...)
	w.within(30*time.Second, "the new hosts have the write", func() bool { return n.spare[1].has(n.id, work.entry.Version) })
	w.run(30 * time.Second)
	if full.restart(); len(full.graphs[n.id].Hosts()) != 3 {
		t.Error("its disk lacks the rosters")
	}
}

func TestADismissalThatOnlyRepeatsAnotherIsNotConfirmedByOneHost(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.owner)
	w.must(n.remove(n.hosts[2], n.hosts[2], n.root))
	w.run(20 * time.Second)
	w.must(n.remove(n.owner, n.hosts[2], n.root))
	w.net.heal()
	w.net.split(n.owner, n.hosts[0])
	pending := func() bool { st, _ := n.owner.node.SpaceStatus(n.id); return len(st.Pending) > 0 }
	if w.run(30 * time.Second); !pending() {
		t.Error("it is confirmed, though one of two hosts has it")
	}
	w.net.heal()
	w.within(30*time.Second, "it is confirmed", func() bool { return !pending() })
}

// The appointment does nothing when it reaches the new host, which does not yet know that a rival succession is void.
func TestAnAppointmentThatALateRecordHidMustStillBeConfirmed(t *testing.T) {
	w, n := newBureau(t, 3)
	senior, other, returning := n.hosts[0], n.hosts[1], n.hosts[2]
	late := lateActs["a replaced founder names another heir"]
	founder := late.before(&n)
	n.cut(returning)
	w.run(20 * time.Second)
	r := n.turnRogue(founder)
	w.net.split(founder, n.ben)
	w.net.split(returning)
	late.oust(n)
	late.act(n, r)
	w.run(30 * time.Second)
	apart := func(sides ...[]*peer) {
		w.net.heal()
		for _, side := range sides {
			w.net.split(side...)
		}
		w.run(time.Minute)
	}
	apart([]*peer{returning}, []*peer{n.ada})
	w.must(n.grant(n.ada, returning, n.root, authority.Hold))
	apart([]*peer{founder, senior}, []*peer{returning})
	apart([]*peer{founder, senior}, []*peer{other, n.ada, n.cam})
	apart([]*peer{founder, senior})
	pending := func() bool { st, _ := n.ada.node.SpaceStatus(n.id); return len(st.Pending) > 0 }
	if !pending() {
		t.Error("it is confirmed without the senior of the two hosts")
	}
	w.net.heal()
	w.within(time.Minute, "it is confirmed", func() bool { return !pending() })
}
