package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestALateEditGainsNothingFromAVotersDismissal(t *testing.T) {
	w, n := newBureau(t, 3)
	w.run(20 * time.Second)
	w.net.split(n.hosts[0], n.ada)
	n.cut(n.ada)
	w.run(time.Second)
	late := n.edit()
	w.must(n.remove(n.owner, n.hosts[2], n.root))
	n.awaitHosts(n.hosts[:2]...)
	n.hosts[2].crash()
	w.net.withhold = func(from *end, frame []byte) bool {
		_, m, _ := protocol.Decode(frame)
		_, votes := m.(*protocol.Votes)
		return votes && from.other.owner == n.hosts[0]
	}
	w.run(10 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestAWriteOnOneOfTwoHostsStaysThoughTheOthersClockIsReset(t *testing.T) {
	w, n := newBureau(t, 2)
	w.run(20 * time.Second)
	w.net.split(n.hosts[0], n.ada)
	n.hosts[1].resetClock(-year)
	w.run(20 * time.Second)
	work := n.edit()
	w.run(time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(5 * time.Second)
	w.net.heal()
	w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
}

func TestAColleagueWhoseHostWasDismissedDatesAWriteAfterwards(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ben)
	for host := range n.ben.compared {
		n.cut(w.byID[host])
	}
	w.run(10 * time.Second)
	w.net.heal()
	w.net.split(n.ada, n.ben)
	w.run(10 * time.Second)
	early := n.edit()
	w.run(20 * time.Second)
	n.cut(n.ada)
	w.run(time.Second)
	late := n.edit()
	w.run(30 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	if !early.currentOn(n.owner) || !late.setAsideOn(n.owner) {
		t.Errorf("the early edit is current: %t; the late one is set aside: %t", early.currentOn(n.owner), late.setAsideOn(n.owner))
	}
}

func TestARecordThatCameVoidToAFullDiskIsStoredSo(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	r := n.turnRogue(n.ada)
	n.cut(n.ada)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Read))
	w.run(5 * time.Second)
	full := n.cam
	full.disk.SetCapacity(full.disk.Used())
	full.filled = true
	n.write(n.ben, n.root, "more than fits")
	w.run(30 * time.Second)
	r.remove(n.ben)
	w.within(30*time.Second, "it has the late cut", func() bool { return full.graphs[n.id].Has(r.signed[0].ID()) })
	full.disk.SetCapacity(-1)
	w.run(30 * time.Second)
	w.net.split(full)
	full.restart()
	r.changedNothing(full)
}

func TestAWritersWorkCountsAgainOnceARottenGrantIsBack(t *testing.T) {
	w, n := newBureau(t, 3)
	work := n.save(n.ben, n.root, "story")
	n.converge(5 * time.Second)
	host := n.hosts[0]
	host.node.Commit()
	grant := host.graphs[n.id].Record(w.items[work.entry.Version].Grants[0])
	injury{storedEntry{body: grant.Bytes()}, 10}.strike(host)
	host.restart()
	if host.graphs[n.id] != nil {
		t.Fatal("the grant is intact")
	}
	n.converge(30 * time.Second)
}

func TestAVoteIsOnTheDiskWhenItsCutIsConfirmed(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.ada, n.ben)
	n.cut(n.ada)
	n.hosts[0].crash()
	w.run(time.Second)
	late := n.edit()
	w.run(5 * time.Second)
	n.hosts[0].start()
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("the host dated the removal by its restart")
	}
}

func TestAnErasureDoesNotVouchForALateEdit(t *testing.T) {
	d := newDesk(t, 3)
	w := d.w
	first := d.story(d.bert, 2000)
	d.converge(5 * time.Second)
	second := d.edited(d.bert, first)
	d.converge(5 * time.Second)
	w.net.split(d.admin, d.ann)
	w.must(d.remove(d.owner, d.ann, d.root))
	w.run(10 * time.Second)
	late := d.edited(d.ann, second)
	w.within(20*time.Second, "the admin has the late edit", late.reaches(d.admin))
	d.erase(d.admin, first, false)
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(d.owner) {
		t.Error("it is not set aside")
	}
}

func TestAHostThatWasDismissedAndIsBackIsNoWitnessAgainstAnEarlierVote(t *testing.T) {
	w, n := newBureau(t, 2)
	away := n.hosts[0]
	if n.owner.graphs[n.id].Senior(n.owner.graphs[n.id].Hosts()) == away.id {
		away = n.hosts[1]
	}
	w.net.split(away, n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	n.abandon(away)
	w.run(5 * time.Second)
	late := n.edit()
	w.must(n.grant(n.owner, away, n.root, authority.Hold))
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestAHostThatIsBackIsNotBelievedAboutTheTimeOfItsDismissal(t *testing.T) {
	w, n := newBureau(t, 2)
	senior, others := n.bySeniority()
	away := others[0]
	w.net.split(away, n.ada)
	away.restart()
	senior.resetClock(time.Minute)
	n.releaseIfWaiting(senior)
	w.run(10 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	n.abandon(away)
	w.run(5 * time.Second)
	late := n.edit()
	senior.resetClock(0)
	w.must(n.grant(n.owner, away, n.root, authority.Hold))
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestDriftThatAHostHasNotSeenMakesNoLateEditEarly(t *testing.T) {
	w, n := newBureau(t, 3)
	n.hosts[0].drift = -0.02
	n.hosts[0].resetClock(0)
	w.run(time.Second)
	w.net.split(n.hosts[0], n.ada)
	w.run(100 * time.Second)
	n.cut(n.ada)
	w.run(500 * time.Millisecond)
	late := n.edit()
	n.hosts[2].crash()
	w.run(5 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestErasingAVouchedVersionLeavesTheOneBeforeItVouchedFor(t *testing.T) {
	d := newDesk(t, 3)
	w := d.w
	w.run(20 * time.Second)
	w.net.split(d.hosts[0], d.ann, d.admin)
	w.run(10 * time.Second)
	first := d.story(d.ann, 2000)
	second := d.edited(d.ann, first)
	w.within(20*time.Second, "it is saved", second.savedAndReaches(d.admin))
	w.net.split(d.admin)
	d.erase(d.admin, second, false)
	w.run(time.Second)
	w.must(d.remove(d.owner, d.ann, d.root))
	w.run(5 * time.Second)
	w.net.heal()
	w.net.split(d.admin)
	w.within(time.Minute, "the hosts vouch for the second", func() bool { return second.currentOn(d.owner) })
	w.net.heal()
	w.within(time.Minute, "a host has the erasure", func() bool { return len(d.hosts[1].node.Reader.Items(d.id, d.root, item.Erasure)) > 0 })
	d.admin.crash()
	w.within(time.Minute, "the first is the document", func() bool { return first.currentOn(d.owner) })
}
