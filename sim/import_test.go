package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

func TestOfImportedCutsOnlyTheLatestIsPending(t *testing.T) {
	w, n := newBureau(t, 3)
	for range 20 {
		w.must(n.grant(n.owner, n.spare[0], n.root, authority.Read))
		w.must(n.remove(n.owner, n.spare[0], n.root))
	}
	n.awaitConfirmed()
	var exported []*authority.Record
	w.must(n.owner.node.Graph(n.id, func(g *authority.Graph) {
		for i := range g.Len() {
			exported = append(exported, g.At(i))
		}
	}))
	w.net.split(n.owner)
	n.owner.replaceDisk(crashfs.New(1))
	w.must(n.owner.node.ImportRecords(exported))
	n.owner.node.Commit()
	n.owner.restart()
	if pending := n.status(n.owner).Pending; len(pending) > 1+len(n.hosts) {
		t.Errorf("%d records are pending, and the hosts' grants and the latest cut would do", len(pending))
	}
	w.net.heal()
	w.within(time.Minute, "they are confirmed", n.nothingPending)
}
