package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// A retired laptop removes a writer and lets her back in. She writes under that grant, and both records turn out void.
func TestAWriteUnderAVoidGrantCountsIfItsAuthorCouldWriteAllAlong(t *testing.T) {
	for name, c := range map[string]struct{ heritable, counts bool }{
		"a retire of this release":       {true, true},
		"a retire of an earlier release": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			r := n.turnRogue(n.laptop)
			w.net.split(n.laptop, n.ada)
			notice, err := n.owner.recovery.Retire(n.laptop.device.Chain())
			w.must(err)
			_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
				return one(authority.Draft{Kind: authority.KindRetire, Space: n.id, Seen: g.Heads(), Notice: &notice, Heritable: c.heritable}.Sign(nil))
			})
			w.must(err)
			n.awaitConfirmed()
			r.remove(n.ada)
			r.grant(n.ada, authority.Write)
			w.run(20 * time.Second)
			work := n.write(n.ada, n.root, "first")
			w.run(5 * time.Second)
			w.net.heal()
			w.run(time.Minute)
			if it := w.items[work.entry.Version]; it == nil || len(it.Grants) != 1 || !n.owner.graphs[n.id].IsVoid(it.Grants[0]) {
				t.Fatal("the write names no void grant")
			}
			if work.currentOn(n.owner) != c.counts || work.setAsideOn(n.owner) == c.counts {
				t.Errorf("it is current: %t; it is set aside: %t", work.currentOn(n.owner), work.setAsideOn(n.owner))
			}
		})
	}
}
