package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// removedApart has a device remove Cam while the owner's desktop is cut off. Ben's device has that.
func (n bureau) removedApart(by *peer) authority.RecordID {
	w := n.w
	n.converge(30 * time.Second)
	n.cam.crash()
	w.net.split(n.owner)
	w.run(15 * time.Second)
	w.must(n.remove(by, n.cam, n.root))
	removal := by.graphs[n.id].Removal(n.cam.id)[0]
	w.within(30*time.Second, "the removal is confirmed", func() bool {
		defer by.settle()
		return len(n.status(by).Pending) == 0 && n.ben.graphs[n.id].Has(removal)
	})
	w.run(5 * time.Second)
	return removal
}

// mustStayRemoved requires that Cam gets nothing new, and that the removal waits for the owner's review.
func (n bureau) mustStayRemoved(removal authority.RecordID) {
	t := n.w.t
	t.Helper()
	n.w.run(2 * time.Minute)
	n.cam.start()
	n.withholds(n.ben, n.cam)
	n.delivers(n.ben, n.owner)
	for _, p := range []*peer{n.owner, n.ben} {
		if g := p.graphs[n.id]; !g.Disputed(removal) {
			t.Errorf("%s has the removal: %t, as void: %t", p, g.Has(removal), g.IsVoid(removal))
		}
	}
}

func (n bureau) recoverHosts() {
	w := n.w
	for _, host := range n.hosts {
		w.must(n.remove(n.owner, host, n.root))
	}
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
	n.owner.settle()
	w.run(30 * time.Second)
}

func TestWithoutHostsARetirementGivesNoAccessBack(t *testing.T) {
	for name, meanwhile := range map[string]func(bureau){
		"nothing else happens":      func(bureau) {},
		"the laptop is heard first": func(n bureau) { n.laptop.start(); n.w.run(time.Minute); n.laptop.crash() },
		"the space then gets hosts": func(n bureau) {
			n.w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
			n.w.run(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 0)
			n.linkLaptop()
			removal := n.removedApart(n.laptop)
			n.laptop.crash()
			n.signRetirement()
			w.net.heal()
			w.net.split(n.ada, n.ben)
			meanwhile(n)
			w.net.heal()
			n.mustStayRemoved(removal)
		})
	}
}

func TestWithoutHostsRemovingAnAdminGivesNoAccessBack(t *testing.T) {
	w, n := newBureau(t, 0)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	removal := n.removedApart(n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.net.heal()
	n.mustStayRemoved(removal)
}

func TestWithoutHostsARemovedAdminWhoReachesNobodyUnawareRemovesNobody(t *testing.T) {
	w, n := newBureau(t, 0)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	w.net.split(n.ada)
	w.run(15 * time.Second)
	n.cut(n.ada)
	r := n.turnRogue(n.ada)
	r.remove(n.ben)
	r.neverHurts(n.owner, n.ben, n.cam)
	w.net.heal()
	w.run(2 * time.Minute)
	n.delivers(n.cam, n.ben)
	if n.status(n.ada).Membership != authority.Former {
		t.Error("she has not heard of her removal")
	}
}

func TestWithoutHostsALateRemovalThatAMemberObeyedDeletesNothingAndCanBeRejected(t *testing.T) {
	w, n := newBureau(t, 0)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	old := n.save(n.owner, n.root, "old")
	n.converge(20 * time.Second)
	r, sent := n.turnRogue(n.ada), n.ben.received[old.entry.Version]
	w.net.split(n.ada, n.cam)
	w.run(15 * time.Second)
	n.cut(n.ada)
	r.remove(n.ben)
	w.run(15 * time.Second)
	w.net.heal()
	w.run(5 * time.Minute)
	n.withholds(n.owner, n.ben)
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		records, _, err := g.Reissue(n.owner.device, []authority.RecordID{g.LateCuts()[0].Lost[0].ID})
		return records, err
	})
	w.must(err)
	w.within(2*time.Minute, "he reads again", n.write(n.owner, n.root, "later").reaches(n.ben))
	if got := n.ben.received[old.entry.Version]; got != sent || !old.currentOn(n.ben) {
		t.Errorf("he was sent an earlier write %d more times", got-sent)
	}
}

func TestReplacingLostHostsGivesNoAccessBack(t *testing.T) {
	for name, steps := range map[string][]func(bureau){
		"the laptop is retired first":  {bureau.signRetirement, bureau.recoverHosts},
		"the hosts are replaced first": {bureau.recoverHosts, bureau.retireLaptop},
	} {
		for _, hosts := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				w, n := newBureau(t, hosts)
				n.linkLaptop()
				removal := n.removedApart(n.laptop)
				for _, p := range append([]*peer{n.laptop, n.ada, n.ben}, n.hosts...) {
					p.crash()
				}
				w.net.heal()
				for _, step := range steps {
					step(n)
				}
				n.ben.start()
				n.mustStayRemoved(removal)
			})
		}
	}
}

func TestFirstHostsThatNeverHadARemovalDoNotUndoIt(t *testing.T) {
	for name, afterwards := range map[string]func(bureau){
		"nothing else happens": func(bureau) {},
		"the hosts restart": func(n bureau) {
			for _, host := range n.spare {
				host.restart()
			}
		},
		"one of those who had it leaves": func(n bureau) { n.cut(n.ada) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 0)
			n.linkLaptop()
			removal := n.removedApart(n.laptop)
			n.laptop.crash()
			w.net.heal()
			w.net.split(n.ada, n.ben)
			for _, host := range n.spare {
				w.must(n.grant(n.owner, host, n.root, authority.Hold))
			}
			w.run(time.Minute)
			n.signRetirement()
			w.run(time.Minute)
			w.net.heal()
			w.run(time.Minute)
			afterwards(n)
			n.mustStayRemoved(removal)
		})
	}
}

func TestARemovalOutlastsEveryoneWhoBroughtItToTheFirstHosts(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	removal := n.removedApart(n.laptop)
	n.laptop.crash()
	w.net.heal()
	w.net.split(n.ada, n.ben)
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.run(time.Minute)
	n.signRetirement()
	w.run(time.Minute)
	w.net.heal()
	w.run(time.Minute)
	n.cut(n.ada)
	n.cut(n.ben)
	n.cam.start()
	w.run(time.Minute)
	if n.withholds(n.owner, n.cam); n.spare[0].graphs[n.id].IsVoid(removal) {
		t.Error("it is void")
	}
}

func TestOnceAllHaveHeardOfTheFirstHostsARemovalWithAnOlderPastIsVoid(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	n.converge(30 * time.Second)
	n.laptop.node.Commit()
	n.laptop.crash()
	old := n.laptop.graphs[n.id]
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.run(time.Minute)
	w.net.split(n.ben)
	n.retireLaptop()
	backdated, err := old.Remove(n.laptop.device, authority.Audience{Person: n.cam.device.Person()}, n.root, false)
	w.must(err)
	w.must(n.ben.node.AddRecords(backdated))
	n.ben.settle()
	w.net.heal()
	w.run(2 * time.Minute)
	for _, p := range []*peer{n.owner, n.ben, n.spare[0]} {
		if !p.graphs[n.id].IsVoid(backdated[0].ID()) {
			t.Errorf("on %s it is not void", p)
		}
	}
	n.delivers(n.ben, n.cam)
}

// Ada has not heard of her removal. She removes Ben, and then writes.
func TestWithoutHostsARemovalThatNobodyReceivedEndsUpVoidAndHoldsNoWorkBack(t *testing.T) {
	for name, camHadIt := range map[string]bool{"nobody else had it": false, "a colleague who is away had it": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 0)
			w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
			n.converge(20 * time.Second)
			w.net.split(n.ada, n.cam)
			if !camHadIt {
				n.cam.crash()
			}
			w.run(15 * time.Second)
			w.must(n.remove(n.ada, n.ben, n.root))
			removal := n.ada.graphs[n.id].Removal(n.ben.id)[0]
			if w.run(15 * time.Second); camHadIt {
				n.cam.node.Commit()
				n.cam.crash()
			}
			work := n.write(n.ada, n.root, "work")
			n.cut(n.ada)
			w.net.heal()
			if w.run(2 * time.Minute); n.owner.graphs[n.id].Has(removal) {
				t.Fatal("it is taken while a device that may have confirmed it is away")
			}
			w.net.split(n.ada) // Or he would take it from her, unaware.
			n.cam.start()
			w.run(time.Minute)
			n.owner.node.Commit()
			n.owner.restart()
			w.net.heal()
			w.run(2 * time.Minute)
			for _, p := range []*peer{n.owner, n.cam} {
				if g := p.graphs[n.id]; !g.Has(removal) || g.IsVoid(removal) == camHadIt || p.stored[work.entry.Version] == 0 {
					t.Errorf("%s has the removal: %t, as void: %t, and her work: %t", p, g.Has(removal), g.IsVoid(removal), p.stored[work.entry.Version] != 0)
				}
			}
			if camHadIt {
				n.withholds(n.cam, n.ben)
			} else {
				n.delivers(n.cam, n.ben)
			}
		})
	}
}
