package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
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
