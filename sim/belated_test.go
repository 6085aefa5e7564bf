package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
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

// Ben is cut off when the owner removes him. He makes Ada an admin, and Cam, who is with him, later ends her first grant.
// By Cam's records she goes on under Ben's grant, which ended long before her edit.
func TestAWriteStaysTheDocumentIfItsGrantOutlastedTheHeir(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
	w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
	n.converge(20 * time.Second)
	w.net.split(n.ben, n.cam)
	w.run(10 * time.Second)
	n.cut(n.ben)
	w.run(20 * time.Second)
	early := n.edit()
	w.run(20 * time.Second)
	w.must(n.grant(n.ben, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	w.must(n.remove(n.cam, n.ada, n.root))
	w.net.heal()
	w.run(40 * time.Second)
	if n.owner.graphs[n.id].DeviceLevel(n.ada.id, n.root) != authority.None {
		t.Fatal("Ada is still a member")
	} else if !early.currentOn(n.owner) {
		t.Error("her edit is set aside")
	}
	n.checkRestartChangesNothing()
}

// Ben alone can date Ada's edit, since the host that saved it is dismissed. He builds on it, and restarts before he hears of her removal.
func TestTheDateOfAVersionOutlastsArchivingAndARestart(t *testing.T) {
	w, n := newBureau(t, 3)
	n.ben.node.Commit()
	n.ben.giveArchive()
	n.ben.archiveBatch = 1
	n.ben.restart()
	w.run(20 * time.Second)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	hers := n.edit()
	w.within(20*time.Second, "Ben has her edit", hers.reaches(n.ben))
	for range 12 {
		n.write(n.ben, n.root, "first")
		w.run(time.Second)
	}
	n.ben.node.Commit()
	n.ben.restart()
	n.cut(n.ada)
	n.cut(n.hosts[0])
	w.net.heal()
	w.run(time.Minute)
	if hers.setAsideOn(n.owner) {
		t.Error("her edit is set aside")
	}
}
