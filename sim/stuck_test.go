package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

func (d office) learners() int { return len(d.ada.graphs[d.id].Learners()) }

func TestAHostThatWasDismissedForBeingFullIsNotRecruitedWithoutEnd(t *testing.T) {
	w, d := newOffice(t, 5, 3, 3)
	full, dead := d.peers[0], d.peers[1]
	full.setQuota(100_000)
	d.whileDelivering(testWaits.Urgent+4*reviewEvery, "the full host is replaced", d.replaced(full, 3))
	w.run(time.Minute)
	dead.crash()
	d.whileDelivering(2*testWaits.Urgent+6*reviewEvery, "the dead host is replaced", d.replaced(dead, 3))
}

func TestASpareWhoseDrainWasCancelledIsRecruitedForTheNext(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	leaving, spare := d.peers[0], d.peers[3]
	rate := spare.downlink.rate
	spare.downlink.rate, d.leaving[leaving] = 5_000, true
	w.within(5*time.Minute, "a learner is recruited", func() bool { return d.learners() == 1 })
	d.leaving[leaving] = false
	w.within(2*time.Minute, "the learner is dismissed", func() bool { return d.learners() == 0 })
	spare.downlink.rate, d.leaving[leaving] = rate, true
	d.whileDelivering(6*reviewEvery, "the host is replaced", d.replaced(leaving, 3))
}

func TestASpaceThatFillsAllItsHostsGetsNewOnes(t *testing.T) {
	w, d := newOffice(t, 6, 3, 3)
	for _, host := range d.peers[:3] {
		host.setQuota(100_000)
	}
	refused := d.write(d.ada, d.root, "more")
	w.within(testWaits.Urgent+15*reviewEvery, "all the hosts are replaced", func() bool {
		return len(d.hosts()) == 3 && !slices.ContainsFunc(d.hosts(), func(p *peer) bool { return p.quota > 0 })
	})
	w.within(time.Minute, "the write arrives", refused.savedAndReaches(d.ben))
	d.owner.start()
	d.findsHosts(d.owner)
	d.converge(time.Minute)
}

func TestAHostTakesASpaceThatItDeclinedOnceItHasRoom(t *testing.T) {
	w := newWorld(t, 1)
	host, owner := w.host("host"), w.person("owner")
	first := w.space(owner, host)
	first.save(owner, first.root, "doc")
	host.setQuota(1)
	second := w.space(owner)
	w.must(second.grant(owner, host, second.root, authority.Hold))
	wr := second.write(owner, second.root, "doc")
	for range 6 { // The connection stays in use.
		if w.run(10 * time.Second); wr.isSaved() {
			t.Fatal("the host took the space at its quota")
		}
	}
	host.setQuota(0)
	w.within(30*time.Second, "the write is saved", wr.isSaved)
}

func TestALearnerTellsEveryHostThatItIsFilledInAQuietSpace(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	hosts, spare := d.peers[:3], d.peers[3]
	d.leaving[hosts[0]] = true
	w.within(5*time.Minute, "a learner is recruited", func() bool { return d.learners() == 1 })
	w.net.withhold = func(_ *end, frame []byte) bool { // It stays one.
		_, motion := decoded[*protocol.Motion](frame)
		return motion
	}
	told := func() bool {
		return !slices.ContainsFunc(hosts, func(host *peer) bool {
			seats := host.node.Councils(func(authority.SpaceID) bool { return true })[0].Seats
			return seats[len(seats)-1].Standing&protocol.Current == 0
		})
	}
	w.within(5*time.Second, "the hosts know that it is filled", told)
	for _, apart := range []time.Duration{3 * time.Second, 7 * time.Second, 12 * time.Second, 20 * time.Second, 40 * time.Second} {
		for _, cut := range []func(){
			func() { w.net.split(spare) },
			func() {
				for _, host := range hosts {
					w.net.cut[[2]*peer{host, hosts[0]}], w.net.cut[[2]*peer{host, hosts[1]}] = true, true
				}
			},
		} {
			cut()
			w.run(apart)
			w.net.heal()
			w.within(time.Minute, "the learner is current", func() bool { return spare.node.RecordFreshness(d.id).State.Current() })
			if w.run(10 * time.Second); !told() {
				t.Errorf("after a cut of %v, a host does not know that the learner is filled", apart)
			}
		}
	}
}
