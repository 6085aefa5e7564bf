package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// handOver makes cam the only owner.
func (n bureau) handOver() {
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return succession(g, n.owner, n.cam) })
	n.w.must(err)
	n.w.run(20 * time.Second)
}

// comesBack starts ada's device, which is told where the space is now and must get into sync.
func (n bureau) comesBack() {
	n.w.t.Helper()
	n.invite(n.cam, n.ada)
	n.ada.start()
	n.w.within(time.Minute, "the device that was away is in sync", func() bool {
		defer n.ada.settle()
		return n.ada.node.RecordFreshness(n.id).State.UpToDate()
	})
	n.w.within(10*time.Second, "its write is saved", n.write(n.ada, n.root, "back").isSaved)
}

func TestAnOverrideOutlastsAHandOver(t *testing.T) {
	w, n := newBureau(t, 1)
	n.ada.crash()
	n.hosts[0].crash()
	w.must(n.remove(n.owner, n.hosts[0], n.root))
	w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.run(20 * time.Second)
	n.invite(n.owner, n.cam)
	w.run(20 * time.Second)
	n.handOver()
	n.owner.crash()
	n.comesBack()
}

func TestTheLastHostsVoteReachesTheNextOne(t *testing.T) {
	for name, meanwhile := range map[string]func(bureau) (owner *peer){
		"across a restart":   func(n bureau) *peer { n.owner.restart(); return n.owner },
		"across a hand-over": func(n bureau) *peer { n.handOver(); n.owner.crash(); n.cam.restart(); return n.cam },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 1)
			n.ada.crash()
			n.cut(n.hosts[0])
			w.run(20 * time.Second)
			n.hosts[0].crash()
			w.must(n.grant(meanwhile(n), n.spare[0], n.root, authority.Hold))
			w.run(time.Minute)
			n.comesBack()
		})
	}
}

func TestAFormerOwnersOverrideCountsOnlyForWhatTheHandOverHadSeen(t *testing.T) {
	w, n := newBureau(t, 1)
	seen := n.owner.graphs[n.id].Heads()[0]
	unseen, err := n.owner.graphs[n.id].Remove(n.owner.device, authority.Audience{Person: n.hosts[0].device.Person()}, n.root, false)
	w.must(err)
	n.handOver()
	g, former := n.owner.graphs[n.id], n.owner.device.Person()
	w.must(g.Add(unseen[0]))
	if !g.OwnedWith(former, seen) || g.OwnedWith(former, unseen[0].ID()) || g.OwnedWith(n.ada.device.Person(), seen) || !g.OwnedWith(n.cam.device.Person(), unseen[0].ID()) {
		t.Error("only the heir may settle a change that crossed the hand-over, and only an owner one before it")
	}
}
