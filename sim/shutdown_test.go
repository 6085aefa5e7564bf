package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/tools/slow"
)

// A room works for ten days without its hosts. Every machine is off for most of each day, which keeps the test short.
func TestTenDaysApartWithRemovalsOnBothSidesAndAClockSetBack(t *testing.T) {
	slow.Test(t)
	const day = 24 * time.Hour
	w, n := newBureau(t, 3)
	dee, eve := w.person("dee"), w.person("eve")
	n.staff(dee, eve)
	n.linkLaptop()
	n.setLease(n.owner, 14*24*3600)
	w.run(time.Minute)
	room := []*peer{n.laptop, n.ada, n.ben, n.cam, eve}
	all := slices.Concat(room, []*peer{n.owner, dee}, n.hosts, n.spare)
	w.net.split(room...)
	var kept []*write
	for today := range 10 {
		w.run(pastLease)
		switch today {
		case 2:
			w.must(n.remove(n.laptop, n.ada, n.root))
			w.within(30*time.Second, "the room hears of it", func() bool { return n.ben.graphs[n.id].Len() == n.laptop.graphs[n.id].Len() })
			w.run(30 * time.Second)
			n.withholds(n.ben, n.ada)
		case 4:
			n.cut(dee)
			n.cut(eve)
			n.withholds(n.owner, dee)
		case 6:
			n.cam.resetClock(-2 * day)
			if w.run(10 * time.Second); n.status(n.cam).Serving {
				t.Error("a laptop whose clock went back still serves")
			}
		}
		written := n.write(n.ben, n.root, fmt.Sprint("from the room ", today))
		w.within(30*time.Second, "a write is delivered in the room", written.reaches(n.laptop))
		kept = append(kept, written, n.save(n.owner, n.root, fmt.Sprint("from abroad ", today)))
		w.run(10 * time.Second)
		for _, p := range all {
			p.node.Commit()
			p.crash()
		}
		w.run(day)
		for _, p := range all {
			p.start()
		}
	}
	w.net.heal()
	w.run(2 * time.Minute)
	n.converge(time.Minute)
	for i, written := range kept {
		if !written.currentOn(n.owner) || !written.currentOn(n.ben) || !written.currentOn(n.cam) {
			t.Errorf("write %d is current on the owner: %t, on ben: %t, on cam: %t", i, written.currentOn(n.owner), written.currentOn(n.ben), written.currentOn(n.cam))
		}
	}
	for _, removed := range []*peer{n.ada, dee, eve} {
		n.withholds(n.ben, removed)
	}
}
