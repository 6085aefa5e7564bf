package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

func TestANewcomerLeavesAThiefsHostOnceItMeetsTheRealMembers(t *testing.T) {
	retirements := map[string]func(bureau){
		"a signed retire":  bureau.retireLaptop,
		"a relayed retire": lateActs["a laptop whose notice was only passed on lets someone in"].oust,
	}
	for name, meet := range map[string]func(n bureau, newcomer *peer){
		"the hosts that the real notice named": func(_ bureau, newcomer *peer) { newcomer.node.Commit(); newcomer.restart() },
		"a second notice":                      func(n bureau, newcomer *peer) { n.invite(n.owner, newcomer) },
		"a colleague who calls it": func(n bureau, newcomer *peer) {
			n.w.net.split(n.ben, newcomer, n.spare[0])
			n.w.within(2*time.Minute, "it hears of the retirement", func() bool { return newcomer.graphs[n.id].Retired(n.laptop.device.Chain()) })
			n.w.run(30 * time.Second)
			n.w.net.heal()
		},
	} {
		for how, retire := range retirements {
			t.Run(name+", "+how, func(t *testing.T) {
				w, n := newBureau(t, 3)
				n.linkLaptop()
				newcomer, thiefs := w.person("newcomer"), n.spare[0]
				w.net.split(newcomer)
				w.must(n.grant(n.owner, newcomer, n.root, authority.Write))
				w.run(5 * time.Second)
				r := n.turnRogue(n.laptop)
				w.net.heal()
				w.net.split(n.laptop, thiefs, newcomer)
				retire(n)
				r.takeOver(thiefs, n.hosts)
				if name != "the hosts that the real notice named" { // It never came.
					w.must(newcomer.node.Join(n.id, nil))
				}
				n.invite(n.laptop, newcomer)
				w.run(pastLease)
				if g := newcomer.graphs[n.id]; g == nil || !g.IsHost(thiefs.id) {
					t.Fatal("its first copy is not the thief's")
				}
				w.net.heal()
				newcomer.invitations = nil
				meet(n, newcomer)
				w.run(time.Minute)
				r.changedNothing(newcomer)
				n.withholds(newcomer, thiefs)
				n.delivers(newcomer, n.ben)
				n.delivers(n.ben, newcomer)
			})
		}
	}
}

func TestANewcomerDoubtsAHostThatItsLinkDidNotName(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			newcomer, thiefs, honest := w.person("newcomer"), n.spare[0], n.hosts[0]
			w.net.split(newcomer)
			w.must(n.grant(n.owner, newcomer, n.root, authority.Write))
			w.run(5 * time.Second)
			r := n.turnRogue(n.laptop)
			w.net.split(n.laptop, thiefs, honest)
			n.retireLaptop()
			r.takeOver(thiefs, n.hosts)

			w.net.link(newcomer, honest, true)
			w.within(2*time.Minute, "it has a first copy", func() bool { return newcomer.graphs[n.id] != nil })
			forged := r.graph.RostersSince(nil)
			if g := newcomer.graphs[n.id]; g.Membership(thiefs.id) != authority.Member || !r.graph.IsHost(thiefs.id) || !g.Has(forged[len(forged)-1].ID()) {
				t.Fatal("its first copy lacks the roster that seats the thief's host")
			}
			if restarts {
				newcomer.node.Commit()
				newcomer.restart()
			}
			if newcomer.graphs[n.id].IsHost(thiefs.id) {
				t.Fatal("it goes by the thief's roster")
			}
			w.net.link(newcomer, thiefs, true)
			if w.until(2*time.Minute, func() bool { return newcomer.node.RecordFreshness(n.id).State.UpToDate() }) {
				t.Fatal("it calls its records current on the word of the thief's host")
			}
			w.net.heal()
			w.run(time.Minute)
			r.changedNothing(newcomer)
			n.delivers(n.ben, newcomer)
		})
	}
}

// appointedIntoAThiefsLine has the owner appoint spare[1], which a retired laptop's host reaches first and seats beside itself.
func appointedIntoAThiefsLine(t *testing.T, retire func(bureau)) (*world, bureau, *rogue) {
	t.Helper()
	w, n := newBureau(t, 3)
	n.linkLaptop()
	thiefs, joiner := n.spare[0], n.spare[1]
	w.net.split(joiner)
	w.must(n.grant(n.owner, joiner, n.root, authority.Hold))
	w.run(5 * time.Second)
	r := n.turnRogue(n.laptop)
	w.net.heal()
	w.net.split(n.laptop, thiefs, joiner)
	w.net.link(n.laptop, joiner, false) // The laptop would send the true roster first.
	retire(n)
	w.run(20 * time.Second)
	r.takeOver(thiefs, n.hosts)
	w.within(time.Minute, "the thief's host seats it", func() bool {
		g := joiner.graphs[n.id]
		return g != nil && slices.Equal(g.Roster().Hosts, idsOf(thiefs, joiner)) && n.counts(joiner)()
	})
	return w, n, r
}

func TestANewHostLeavesAThiefsLineOfRosters(t *testing.T) {
	slow.Test(t)
	retire := func(n bureau, g *authority.Graph) ([]*authority.Record, error) {
		notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
		n.w.must(err)
		return one(g.Retire(n.owner.device, notice, nil))
	}
	stayOwner := func(n bureau, g *authority.Graph) ([]*authority.Record, error) {
		return succession(g, n.owner, n.owner)
	}
	handOver := func(n bureau, g *authority.Graph) ([]*authority.Record, error) { return succession(g, n.owner, n.ben) }
	removeCam := func(n bureau, g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(n.owner.device, authority.Audience{Person: n.cam.device.Person()}, n.root, false)
	}
	type step = func(bureau, *authority.Graph) ([]*authority.Record, error)
	for name, c := range map[string]struct {
		owner []step
		// rival is set if the thief has the recovery key, and names another owner.
		rival bool
		// appoints is set if he appoints the new host too, with a past that lacks the true roster.
		appoints, restarts bool
		// judges is set if his hosts get the owner's records first, and find them void.
		judges bool
	}{
		"the thief has only the laptop":         {owner: []step{retire}},
		"his hosts have judged":                 {owner: []step{stayOwner, retire}, rival: true, judges: true},
		"he appoints it too":                    {owner: []step{retire}, appoints: true},
		"he was only replaced as an owner":      {owner: []step{handOver}, rival: true},
		"he names another owner":                {owner: []step{stayOwner, retire, removeCam}, rival: true},
		"the retirement follows an owner's cut": {owner: []step{stayOwner, removeCam, retire}, rival: true},
		"the host has restarted":                {owner: []step{stayOwner, retire}, rival: true, judges: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, r := appointedIntoAThiefsLine(t, func(n bureau) {
				for _, do := range c.owner {
					_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return do(n, g) })
					n.w.must(err)
				}
			})
			thiefs, joiner := n.spare[0], n.spare[1]
			if n.ben.graphs[n.id].IsOwner(n.ben.id) {
				n.owner = n.ben
			}
			if c.appoints {
				g, err := authority.New(r.graph.At(0))
				w.must(err)
				r.graph = g
				r.sign(g.Admit(r.device.Card()))
				r.grant(joiner, authority.Hold)
			}
			if c.rival {
				r.sign(succession(r.graph, r.peer, n.ada))
			}
			if w.run(10 * time.Second); c.judges {
				truth := n.owner.graphs[n.id]
				for i := range truth.Len() {
					w.must(thiefs.node.ImportRecords([]*authority.Record{truth.At(i)}))
				}
				thiefs.settle()
				w.within(10*time.Second, "they are found void", func() bool { return len(thiefs.graphs[n.id].Void()) == len(c.owner) })
				if w.run(time.Second); n.status(joiner).Serving {
					t.Error("it serves under the lease of the thief's host")
				}
				w.must(n.remove(n.owner, n.cam, n.root))
			}
			if w.run(time.Second); c.restarts {
				joiner.restart()
			}
			w.run(10 * time.Second)
			w.net.heal()
			n.awaitHosts(append(n.hosts, joiner)...)
			n.converge(time.Minute)
			r.changedNothing(joiner)
			n.withholds(n.ada, thiefs)

			for _, p := range n.hosts { // Its votes from that time now count by themselves.
				n.cut(p)
			}
			w.run(time.Minute)
			joiner.restart()
			w.run(time.Minute)
			r.changedNothing(joiner)
			n.delivers(n.ada, n.ben)
			n.withholds(n.ada, n.laptop)
		})
	}
}

// Two devices each named a first host in good faith, and each let someone in.
func TestWhoeverWasLetInUnderALosingFirstRosterStaysWithTheWinner(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	guests := []*peer{w.person("guest0"), w.person("guest1")}
	w.net.split(n.laptop, n.spare[1], guests[1])
	for i, by := range []*peer{n.owner, n.laptop} {
		w.must(n.grant(by, n.spare[i], n.root, authority.Hold))
		w.run(10 * time.Second)
		w.must(n.grant(by, guests[i], n.root, authority.Write))
	}
	w.run(time.Minute)
	w.net.heal()
	n.invite(n.laptop, n.owner)
	n.awaitHosts(n.spare...)
	w.run(pastLease)
	loser := n.spare[0]
	if n.owner.graphs[n.id].RostersSince(nil)[0].Signer() == n.owner.id { // It is the winner's signer that is retired.
		n.owner, n.laptop, loser = n.laptop, n.owner, n.spare[1]
	}
	n.cut(loser)
	w.run(time.Minute)
	loser.crash()
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return n.relayedRetire(g, n.laptop) })
	w.must(err)
	for _, then := range []func(*peer){(*peer).settle, (*peer).restart, (*peer).wipe} {
		for _, p := range guests {
			then(p)
			n.invite(n.owner, p)
		}
		w.run(pastLease)
		for _, p := range guests {
			if got, want := p.graphs[n.id].Roster(), n.owner.graphs[n.id].Roster(); got.ID() != want.ID() {
				t.Fatalf("%s goes by roster %d, and the owner by %d", p, got.Number, want.Number)
			}
			n.delivers(n.ada, p)
		}
	}
}
