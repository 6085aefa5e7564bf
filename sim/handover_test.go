package sim

import (
	"testing"
	"time"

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
	if sent.state() < replicate.Saved || unsent.state() != replicate.Local {
		t.Errorf("the write that was sent is %v, and the one that was handed over %v", sent.state(), unsent.state())
	}
}
