package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

// A folder removes the files of a lost scope that it takes for saved, and keeps the others.
func TestHandingOverDoesNotMakeAWriteSaved(t *testing.T) {
	w, n := newNewsroom(t, 1)
	sent := n.save(n.ada, n.root, "sent")
	w.net.split(n.ada)
	unsent := n.write(n.ada, n.root, "unsent")
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(time.Second)

	n.ada.stalled = true // as by a slow export
	w.net.heal()
	w.within(30*time.Second, "the write is handed over", func() bool { return n.hosts[0].stored[unsent.entry.Version] != 0 })
	w.run(5 * time.Second)
	check := func(when string) {
		t.Helper()
		if sent.state() < replicate.Saved || unsent.state() != replicate.Local {
			t.Errorf("%s, the write that was sent is %v, and the one that was handed over %v", when, sent.state(), unsent.state())
		}
		if state, err := n.awaitSaved(unsent); state != replicate.Local || !errors.Is(err, replicate.ErrCutOff) {
			t.Errorf("%s, one who waits for the write that was handed over is told %v, %v", when, state, err)
		}
	}
	check("during the export")
	w.net.split(n.ada)
	n.ada.restart()
	check("after a restart")
}

// awaitSaved returns what a command that is waiting for a write has been told by now.
func (n newsroom) awaitSaved(wr *write) (replicate.State, error) {
	ended, end := context.WithCancel(n.w.t.Context())
	end()
	return wr.author.node.Writes.Await(ended, n.id, wr.entry.Version, replicate.Saved)
}

func TestADemotedWritersWriteIsSavedOnlyIfItCounts(t *testing.T) {
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	timely := n.write(n.ada, n.root, "timely")
	for host.stored[timely.entry.Version] == 0 {
		w.run(100 * time.Microsecond)
	}
	w.net.split(n.ada)
	late := n.write(n.ada, n.root, "late")
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.grant(n.owner, n.ada, n.root, authority.Read))
	w.run(time.Second)
	if timely.state() > replicate.Local {
		t.Fatal("the receipt came before the partition")
	}

	w.net.heal()
	w.within(30*time.Second, "the host has the late write, and the timely one is saved", func() bool {
		if late.state() > replicate.Local {
			t.Fatalf("the write that is set aside is %v", late.state())
		}
		return host.stored[late.entry.Version] != 0 && timely.state() >= replicate.Saved
	})
	w.run(10 * time.Second)
	if state, err := n.awaitSaved(late); state != replicate.Local || !errors.Is(err, replicate.ErrCutOff) {
		t.Errorf("one who waits for the write that is set aside is told %v, %v", state, err)
	}
	if _, err := n.awaitSaved(timely); err != nil {
		t.Errorf("one who waits for the write that counts is told %v", err)
	}
}
