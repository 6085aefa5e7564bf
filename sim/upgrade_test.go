package sim

import (
	"archive/zip"
	"io/fs"
	"path"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

// upgraded starts a peer on the key and the store that an earlier version left in a folder.
func (w *world) upgraded(from fs.FS, name string, community bool) *peer {
	p := w.addPeer(name, identity.NewRecovery(), community)
	key, err := fs.ReadFile(from, path.Join(name, "device"))
	w.must(err)
	p.device, err = identity.ParseDevice(key)
	w.must(err)
	p.id, p.archive = p.device.ID(), nil
	w.byID[p.id] = p

	disk := crashfs.New(1)
	files, err := fs.ReadDir(from, path.Join(name, "store"))
	w.must(err)
	for _, file := range files {
		content, err := fs.ReadFile(from, path.Join(name, "store", file.Name()))
		w.must(err)
		f, err := disk.Create(path.Join("store", file.Name()))
		w.must(err)
		_, err = f.WriteAt(content, 0)
		w.must(err)
		w.must(f.Close())
	}
	p.replaceDisk(disk.Copy())
	return p
}

// The stores are from 0.3.0. After its retirement was confirmed, the owner's laptop removed Ben and one other writer.
// The only host and the owner's other device held both records for review, outside the graph.
func TestRecordsThatAnEarlierVersionHeldForReviewStillWaitForIt(t *testing.T) {
	stores, err := zip.OpenReader("testdata/held-for-review-0.3.0.zip")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = stores.Close() })
	w := newWorld(t, 2)
	host, owner, ben := w.upgraded(stores, "host", true), w.upgraded(stores, "owner", false), w.upgraded(stores, "ben", false)
	id := owner.node.Spaces()[0]
	s := &space{w: w, id: id, root: id.Root(), owner: owner}
	w.must(host.node.Cuts.Release(id)) // A store that has been copied counts as restored.
	host.settle()

	benIsOut := func() bool {
		return host.graphs[id].Membership(ben.id) != authority.Member || owner.graphs[id].Membership(ben.id) != authority.Member
	}
	for _, when := range []string{"the upgrade", "a restart"} {
		if w.until(time.Minute, benIsOut) {
			t.Fatalf("after %s, a removal counts without review", when)
		}
		if waiting := owner.node.Cuts.ToReview(id); len(waiting) != 2 {
			t.Fatalf("after %s, %d records wait for review", when, len(waiting))
		}
		for _, p := range w.peers {
			p.restart()
		}
	}
	for _, r := range owner.node.Cuts.ToReview(id) {
		s.agree(r.ID())
	}
	w.within(time.Minute, "the accepted removal holds", func() bool { return ben.graphs[id].Membership(ben.id) == authority.Former })
	if waiting := owner.node.Cuts.ToReview(id); len(waiting) > 0 {
		t.Errorf("%d records still wait", len(waiting))
	}
}
