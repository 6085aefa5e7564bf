package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

func TestAVoteDoesNotOutliveTheDiskThatCastIt(t *testing.T) {
	w, n := newBureau(t, 3)
	forgets, second := n.hosts[0], n.hosts[1]
	backup := forgets.disk.Copy()
	w.net.split(n.owner, forgets)
	w.run(15 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(15 * time.Second)
	w.net.heal()
	w.net.split(n.owner)
	forgets.restoreInPlace(backup)
	w.run(40 * time.Second)
	w.net.heal()
	w.net.split(n.owner, second)
	if w.until(time.Minute, n.nothingPending) {
		t.Fatal("the cut is confirmed, and one host of three has it")
	}
	w.net.heal()
	n.awaitConfirmed()
}

func TestARevokedAdminIsNoWitnessOfARestoredHost(t *testing.T) {
	w, n := newBureau(t, 1)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(15 * time.Second)
	backup := n.hosts[0].disk.Copy()
	w.net.split(n.ada, n.ben, n.cam)
	n.cut(n.ada)
	w.run(10 * time.Second) // She still has her lease.
	n.owner.crash()
	n.hosts[0].restoreInPlace(backup)
	w.net.heal()
	w.run(pastLease)
	n.withholds(n.ben, n.ada)
}

func TestARemovedHostIsNoWitnessOfARestoredHost(t *testing.T) {
	w, n := newBureau(t, 2)
	senior, junior := n.hosts[0], n.hosts[1]
	if n.owner.graphs[n.id].Senior([]identity.DeviceID{senior.id, junior.id}) == junior.id {
		senior, junior = junior, senior
	}
	backup := senior.disk.Copy()
	w.net.split(junior, n.ada, n.ben, n.cam)
	w.must(n.remove(n.owner, junior, n.root))
	w.must(n.remove(n.owner, n.ada, n.root))
	if w.run(pastLease); len(n.status(n.owner).Pending) != 2 {
		t.Error("one of two hosts confirmed a removal")
	}
	if junior.node.RecordFreshness(n.id).State.Current() {
		t.Error("the removed host calls its records current")
	}
	senior.restoreInPlace(backup)
	w.net.heal()
	w.run(pastLease)
	n.withholds(n.ben, n.ada)
}

func TestARestoredOnlyHostDoesNotVouchForABackdatedEdit(t *testing.T) {
	w, n := newBureau(t, 1)
	host := n.hosts[0]
	backup := host.disk.Copy()
	n.ben.crash()
	n.cam.crash()
	w.net.split(n.ada)
	n.cut(n.ada)
	w.run(pastLease)
	w.net.heal()
	w.net.split(n.ada, host)
	host.restoreInPlace(backup)
	backdated := n.write(n.ada, n.root, "first")
	w.within(time.Minute, "the host stores the edit", backdated.isSaved)
	w.net.heal()
	w.run(time.Minute)
	if backdated.currentOn(n.owner) {
		t.Error("the edit became current")
	}
}

func TestASpaceMadeOfflineStartsWithOneHostDown(t *testing.T) {
	w, n := foundBureau(t, 3)
	w.net.split(n.owner)
	n.create()
	w.must(n.grant(n.owner, n.ben, n.root, authority.Write))
	n.hosts[2].crash()
	w.run(pastLease)
	n.owner.restart()
	n.hosts[1].restart()
	w.net.heal()
	w.run(50 * time.Second)
	n.delivers(n.owner, n.ben)
}

func TestAWipedHostThatIsAddedAgainIsNoNewcomer(t *testing.T) {
	w, n := newBureau(t, 3)
	senior, others := n.bySeniority()
	keeps, forgets := others[0], others[1]
	w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
	w.run(15 * time.Second)
	w.net.split(senior, n.owner, n.ada)
	w.must(n.remove(n.cam, n.ada, n.root))
	w.run(pastLease)
	forgets.crash()
	w.net.heal()
	w.net.split(keeps, n.cam, n.ben, forgets)
	w.must(n.remove(n.owner, forgets, n.root))
	w.must(n.grant(n.owner, forgets, n.root, authority.Hold))
	w.net.heal()
	w.net.split(keeps, n.cam, n.ben)
	forgets.replaceDisk(crashfs.New(1))
	w.run(pastLease)
	n.withholds(n.owner, n.ada)
	w.net.heal()
	w.run(pastLease)
	n.delivers(n.owner, n.ben)
}

// An owner is off while the host that she added catches up, helps to confirm a removal, and loses its disk.
func TestAWipedHostIsNoNewcomerOnTheWordOfAnOwnerWhoWasAway(t *testing.T) {
	for name, ownerFirst := range map[string]bool{"it meets the owner first": true, "it meets a host first": false} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 2)
			keeps, cutOff, forgets := n.hosts[0], n.hosts[1], n.spare[0]
			w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
			w.run(15 * time.Second)
			forgets.crash()
			w.must(n.grant(n.owner, forgets, n.root, authority.Hold))
			w.run(time.Second)
			n.owner.node.Commit()
			n.owner.crash()
			forgets.start()
			w.run(pastLease)
			w.net.split(cutOff, n.ada)
			w.must(n.remove(n.cam, n.ada, n.root))
			w.run(pastLease)
			w.net.heal()
			w.net.split(keeps, n.cam, n.ben)
			if ownerFirst {
				cutOff.crash()
			}
			forgets.replaceDisk(crashfs.New(1))
			w.run(pastLease)
			n.owner.start()
			w.run(pastLease)
			if ownerFirst {
				cutOff.start()
				w.run(pastLease)
			}
			n.withholds(n.owner, n.ada)
			w.net.heal()
			w.run(pastLease)
			n.delivers(n.owner, n.ben)
		})
	}
}

func TestHostsAddedOutOfReachStartWithoutTheOwner(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.spare...)
	for _, host := range n.spare {
		w.must(n.grant(n.owner, host, n.root, authority.Hold))
	}
	w.run(pastLease)
	n.owner.crash()
	w.net.heal()
	w.run(50 * time.Second)
	n.delivers(n.ada, n.ben)
}

func TestAWipedDeviceIsNotCurrentOnAGroupColleaguesWord(t *testing.T) {
	w, n := newBureau(t, 0)
	colleague := w.person("colleague")
	w.must(n.grant(n.owner, colleague, n.group(n.owner), authority.Write))
	w.run(15 * time.Second)
	n.ada.invitations = []invitation{{n.id, []identity.DeviceID{colleague.id}}}
	w.net.split(n.ada, colleague)
	n.ada.replaceDisk(crashfs.New(1))
	w.within(time.Minute, "it has the records again", func() bool { return n.status(n.ada).Membership == authority.Member })
	if w.until(time.Minute, func() bool { return n.ada.node.Freshness(n.id, n.root).State.Current() }) {
		t.Error("it calls its empty copy current")
	}
}
