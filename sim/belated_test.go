package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Cam knows of Ada's removal. He then gets her late edit with Ben's work on it, archives it, and writes before the verdict reaches him.
func TestAnEditApprovesNoLateWorkThatHasBeenArchived(t *testing.T) {
	w, n := newBureau(t, 3)
	n.cam.node.Commit()
	n.cam.giveArchive()
	n.cam.archiveBatch = 1
	n.cam.restart()
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	n.cut(n.ada)
	w.run(5 * time.Second)
	hers := n.edit()
	w.within(20*time.Second, "Ben has her edit", hers.reaches(n.ben))
	var his *write
	for range 12 {
		his = n.write(n.ben, n.root, "first")
		w.run(time.Second)
	}
	w.net.withhold = func(from *end, frame []byte) bool {
		m, isItem := decoded[*protocol.Item](frame)
		return isItem && m.Item.Kind == item.Verdict && from.other.owner == n.cam
	}
	w.net.heal()
	w.within(30*time.Second, "Cam has Ben's work", his.reaches(n.cam))
	w.run(3 * time.Second)

	if next := w.items[n.write(n.cam, n.root, "first").entry.Version]; !slices.Contains(next.Parents, his.entry.Version) {
		t.Fatal("Cam did not build on Ben's work")
	} else if !slices.Contains(next.Reserves, n.ada.id) {
		t.Error("Cam's edit approves Ada's late one")
	}
}
