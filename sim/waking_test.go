package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAComparisonThatEndsDuringASleepProvesNothing(t *testing.T) {
	// The device falls asleep at each moment of its catch-up, with the answers to it on their way.
	for after := time.Duration(0); after < 500*time.Millisecond; after += 20 * time.Millisecond {
		w, n := newNewsroom(t, 3)
		n.ada.crash()
		n.save(n.ben, n.root, "before")
		n.ada.start()
		w.run(after)
		n.ada.pause(30 * time.Second)
		w.run(15 * time.Second)
		missed := n.save(n.ben, n.root, "meanwhile")
		w.within(20*time.Second, "it wakes", n.ada.running)
		w.within(20*time.Second, "it is current", func() bool { return n.ada.node.Freshness(n.id, n.root).State.Current() })
		if !missed.reaches(n.ada)() {
			t.Errorf("asleep after %v, it is current without a write", after)
		}
	}
}

func TestAHostThatStallsForSecondsKeepsItsConnectionsAndItsLease(t *testing.T) {
	w, n := newNewsroom(t, 3)
	host := n.primaryOf(n.ada)
	ends := slices.Clone(host.ends)
	host.pause(4100 * time.Millisecond)
	w.within(5*time.Second, "it runs again", host.running)
	if !n.status(host).Serving {
		t.Error("it gave up its lease")
	}
	if slices.ContainsFunc(ends, func(e *end) bool { return e.closed }) {
		t.Error("it closed a connection")
	}
	w.within(2*time.Second, "it is current", func() bool { return host.node.Freshness(n.id, n.root).State.Current() })
}
