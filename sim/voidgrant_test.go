package sim

import (
	"fmt"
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

// A removed admin lets Dan in while they are cut off, alone or with one of the hosts. Dan has nothing of his own to ask the hosts about.
func TestADeviceThatOnlyAVoidGrantLetInDropsItsCopy(t *testing.T) {
	for variant := range 16 {
		hosts, throughEve, away, hearsFirst := variant&1, variant&2 != 0, variant&4 != 0, variant&8 != 0
		t.Run(fmt.Sprintf("with %d hosts, through Eve %t, away %t, hears first %t", hosts, throughEve, away, hearsFirst), func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
			story := n.save(n.ada, n.root, "story")
			w.run(10 * time.Second)
			dan, eve, r := w.person("dan"), w.person("eve"), n.turnRogue(n.ben)
			side := append([]*peer{n.ben, dan, eve}, n.hosts[:hosts]...)
			w.net.split(side...)
			w.must(n.remove(n.owner, n.ben, n.root))
			w.run(5 * time.Second)
			if throughEve {
				r.grant(eve, authority.Admin)
				n.invite(n.ben, eve)
				w.run(5 * time.Second)
				w.must(n.grant(eve, dan, n.root, authority.Read))
			} else {
				r.grant(dan, authority.Read)
				n.invite(n.ben, dan)
			}
			w.within(40*time.Second, "he has the story", func() bool { return dan.has(n.id, story.entry.Version) })
			if hearsFirst { // He gets the removal, and none of the hosts' votes.
				g := n.owner.graphs[n.id]
				w.must(dan.node.ImportRecords([]*authority.Record{g.At(g.Len() - 1)}))
				dan.node.Commit()
			}
			n.ben.crash()
			eve.crash()
			if away {
				dan.crash()
			}
			if w.net.heal(); away {
				w.run(10 * time.Minute)
				dan.start()
			}
			w.within(time.Minute, "he has dropped it", func() bool { return !dan.has(n.id, story.entry.Version) })
		})
	}
}

// Dan reaches only the host that is cut off with a thief. His own grant is revoked meanwhile, and the thief gives him another.
func TestAConnectedDeviceHearsAtOnceThatItsGrantIsVoid(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	dan := w.person("dan")
	w.net.apart = func(a, b *peer) bool { return a == dan && b != n.hosts[0] }
	var first *authority.Record
	_, err := n.change(n.owner, func(g *authority.Graph) (all []*authority.Record, err error) {
		first, all, err = g.GrantCard(n.owner.device, dan.device.Card(), authority.Terms{Scope: n.root, Level: authority.Read})
		return all, err
	})
	w.must(err)
	n.invite(n.owner, dan)
	w.run(20 * time.Second)
	r := n.turnRogue(n.laptop)
	w.net.split(n.laptop, dan, n.hosts[0])
	_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return n.relayedRetire(g, n.laptop) })
	w.must(err)
	_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		return one(g.Revoke(n.owner.device, first.ID(), false))
	})
	w.must(err)
	w.run(5 * time.Second)
	r.grant(dan, authority.Write)
	w.within(10*time.Second, "he may write", func() bool { return dan.graphs[n.id].DeviceLevel(dan.id, n.root) == authority.Write })
	n.laptop.crash()
	w.net.heal()
	isOut := func(p *peer) func() bool {
		return func() bool { return p.graphs[n.id].Membership(dan.id) != authority.Member }
	}
	w.within(time.Minute, "his host finds the grant void", isOut(n.hosts[0]))
	w.within(time.Second, "he knows it", isOut(dan))
}
