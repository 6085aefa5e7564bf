package sim

import (
	"testing"
	"time"

	"harborline/tools/slow"
)

// The small version passes the large one that it builds on, and waits for it on the reader's device.
func TestAnEditOfALargeFileOnItsWayLeavesASlowReaderTheRestOfTheSpace(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 1)
	n.ada.downlink.rate = mbit(1)
	w.run(15 * time.Second)
	large := n.writeSized(n.ben, "film", 9_000_000)
	w.run(3 * time.Second)
	renamed, err := n.ben.vault.Rename(t.Context(), large.entry.Scope, large.entry.Resource, "cut")
	w.must(err)
	n.ben.settle()
	for range 5 {
		if w.until(10*time.Second, func() bool { return n.ada.node.Freshness(n.id, n.root).State.InProgress() }) {
			t.Fatalf("her copy is %v, so her questions are refused", n.ada.node.Freshness(n.id, n.root).State)
		}
		w.within(10*time.Second, "a note arrives", storedBy([]*write{n.writeSized(n.owner, "note", 100)}, n.ada))
	}
	w.within(time.Minute, "so does the rename", func() bool { return n.ada.has(n.id, renamed.Version) })
}
