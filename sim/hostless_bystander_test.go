package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

func (n bureau) mustChange(by *peer, build func(*authority.Graph) ([]*authority.Record, error)) {
	_, err := n.change(by, build)
	n.w.must(err)
}

func TestWithoutHostsTheWorkOfAnOwnerWhoLeavesByChoiceCounts(t *testing.T) {
	for name, leave := range map[string]func(bureau){
		"she hands over": func(n bureau) {
			n.mustChange(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return succession(g, n.owner, n.cam) })
		},
		"she keeps the space off that device": func(n bureau) {
			n.mustChange(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
				return one(g.Exclude(n.owner.device, n.owner.device.Chain()))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 0)
			n.linkLaptop()
			work := n.save(n.owner, n.root, "work")
			n.converge(20 * time.Second)
			leave(n)
			if w.run(time.Minute); !work.currentOn(n.ben) || !work.currentOn(n.cam) {
				t.Error("her work does not count")
			}
		})
	}
}

func TestWithoutHostsSavedWorkCountsThoughItsRemoverOnlyReads(t *testing.T) {
	w, n := newBureau(t, 0)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.grant(n.owner, n.ada, n.root, authority.Read))
	w.run(30 * time.Second)
	w.net.split(n.owner, n.ben, n.cam)
	w.run(20 * time.Second)
	early := n.save(n.owner, n.root, "early")
	w.run(15 * time.Second)
	n.mustChange(n.ada, func(g *authority.Graph) ([]*authority.Record, error) {
		proposal, err := g.Propose(n.ada.device, authority.Charter{Owners: []identity.PersonID{n.cam.device.Person()}})
		w.must(err)
		return g.Enact(n.ada.device, proposal, []authority.Approval{proposal.Approve(n.recovery)}, nil)
	})
	w.run(100 * time.Millisecond)
	late := n.save(n.owner, n.root, "late")
	w.run(10 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	if late.mustBeDisputed(n.ben, n.cam); !early.currentOn(n.ben) || !early.currentOn(n.cam) {
		t.Error("the early write does not count")
	}
}

func TestWithoutHostsARetirementFromBeforeTheSpaceArrivedHasItsTime(t *testing.T) {
	w, n := newBureau(t, 0)
	early := n.save(n.owner, n.root, "early")
	n.converge(20 * time.Second)
	w.run(time.Minute)
	fresh := w.addPeer("fresh", n.recovery, false)
	fresh.restartProcess() // From here on its machine stays up.
	notice, err := n.recovery.Retire(n.owner.device.Chain(), fresh.id)
	w.must(err)
	fresh.node.Cuts.NoteRetiring(notice)
	w.run(time.Second)
	late := n.save(n.owner, n.root, "late")
	n.owner.crash()
	w.run(10 * time.Second)
	fresh.node.Commit()
	fresh.restartProcess()
	n.mustChange(n.ben, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Admit(identity.Card{Person: fresh.device.Person(), Devices: []identity.Chain{fresh.device.Chain()}, Retirements: []identity.Retirement{notice}})
	})
	n.invite(n.ben, fresh)
	w.run(2 * time.Minute)
	if late.mustBeDisputed(n.ben, fresh); !early.currentOn(n.ben) || !early.currentOn(fresh) {
		t.Error("the early write does not count")
	}
}

func TestWithoutHostsAnOwnerWhoLeavesMakesNoLateEditOfAnotherCount(t *testing.T) {
	w, n := newBureau(t, 0)
	fellow := w.addPeer("fellow", identity.NewRecovery(), false)
	change := func(approvers []*peer, owners ...*peer) {
		n.mustChange(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
			var charter authority.Charter
			for _, p := range owners {
				charter.Owners = append(charter.Owners, p.device.Person())
			}
			proposal, err := g.Propose(n.owner.device, charter)
			w.must(err)
			var approvals []authority.Approval
			for _, p := range approvers {
				approvals = append(approvals, proposal.Approve(p.recovery))
			}
			return g.Enact(n.owner.device, proposal, approvals, []identity.Card{fellow.device.Card()})
		})
	}
	w.must(n.grant(n.owner, fellow, n.root, authority.Write))
	change([]*peer{n.owner}, n.owner, fellow)
	w.run(30 * time.Second)
	w.net.split(fellow, n.ben)
	w.run(20 * time.Second)
	change([]*peer{n.owner, fellow}, n.cam)
	w.run(10 * time.Second)
	late := n.save(fellow, n.root, "late")
	w.net.heal()
	w.run(2 * time.Minute)
	late.mustBeDisputed(n.ben, n.cam)
}
