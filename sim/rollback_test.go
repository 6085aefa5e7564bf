package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

// counts reports whether a host has proven itself since its start.
func (s *space) counts(host *peer) func() bool {
	return func() bool {
		defer host.settle()
		return !host.node.RecordFreshness(s.id).Unproven
	}
}

// releaseIfWaiting is the operator's word for a host that has started while those who could prove it are out of reach.
func (s *space) releaseIfWaiting(host *peer) {
	if !s.counts(host)() {
		s.w.must(host.node.Cuts.Release(s.id))
		host.settle()
	}
}

func TestAHostThatWasRolledBackMakesNoMajorityWithOneThatMissedTheCut(t *testing.T) {
	for name, afterSnapshot := range map[string]func(*peer){
		"the other left at once": nil,
		"it ran on":              func(p *peer) { p.w.run(11 * time.Minute) },
		"it restarted":           func(p *peer) { p.restart() },
		"it was restored":        func(p *peer) { p.replaceDisk(p.disk.Copy()) },
		"it was wiped":           func(p *peer) { p.replaceDisk(crashfs.New(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			rolled, knowing, away := n.hosts[0], n.hosts[1], n.hosts[2]
			snapshot := rolled.disk.Snapshot()
			if afterSnapshot != nil {
				afterSnapshot(rolled)
				w.run(time.Minute)
			}
			away.crash()
			w.net.split(n.ada, n.ben, n.cam)
			n.cut(n.ada)
			n.owner.crash()
			knowing.crash()
			w.run(pastLease)

			rolled.replaceDisk(snapshot)
			rolled.restart() // More starts hide nothing.
			w.net.heal()
			away.start()
			w.run(pastLease)
			n.withholds(n.ben, n.ada)

			knowing.start()
			w.run(time.Minute)
			knowing.crash() // The host that was rolled back counts again.
			w.run(pastLease)
			n.delivers(n.ben, n.cam)
		})
	}
}

func TestTwoHostsThatWereRolledBackTogetherAreNotEachOthersWitnesses(t *testing.T) {
	w, n := newBureau(t, 5)
	snapshots := []*crashfs.Mem{n.hosts[0].disk.Snapshot(), n.hosts[1].disk.Snapshot()}
	w.net.split(n.hosts[3], n.hosts[4], n.ada, n.ben, n.cam)
	n.cut(n.ada)
	n.owner.crash()
	n.hosts[2].crash()
	w.run(pastLease)
	for i, snapshot := range snapshots {
		n.hosts[i].replaceDisk(snapshot)
	}
	w.net.heal()
	w.run(pastLease)
	n.withholds(n.ben, n.ada)
}

func TestMostHostsThatLostTheirDisksWaitThoughTheThirdStillHasALease(t *testing.T) {
	w, n := newBureau(t, 3)
	n.setLease(n.owner, 300)
	n.converge(20 * time.Second)
	w.run(pastLease)
	w.net.split(n.hosts[2], n.ada, n.ben, n.cam)
	w.run(pastLease)
	n.cut(n.ada)
	n.owner.node.Commit()
	n.owner.crash()
	n.hosts[1].crash()
	n.hosts[0].wipe()
	n.hosts[1].wipe()
	w.net.heal()
	w.run(5 * time.Minute)
	n.withholds(n.ben, n.ada)
	n.owner.start()
	w.run(30 * time.Second)
	n.delivers(n.ben, n.cam)
}

// The owner has missed an admin's cut, and still has her lease when the only host forgets that cut.
func TestARolledBackOnlyHostWaitsForEveryAdmin(t *testing.T) {
	for _, lease := range []authority.LeaseSeconds{authority.DefaultLease, 600} {
		t.Run(fmt.Sprint(lease), func(t *testing.T) {
			w, n := newBureau(t, 1)
			host := n.hosts[0]
			n.setLease(n.owner, lease)
			w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
			w.run(30 * time.Second)
			snapshot := host.disk.Snapshot()
			w.net.split(host, n.cam)
			w.must(n.remove(n.cam, n.ada, n.root))
			w.within(5*time.Second, "it is confirmed", func() bool { return len(n.status(n.cam).Pending) == 0 })
			n.cam.node.Commit()
			n.cam.crash()
			for _, p := range []*peer{n.owner, n.ada, n.ben} { // What is on its way would still arrive.
				for _, e := range slices.Clone(p.ends) {
					_ = e.Close()
				}
			}
			host.replaceDisk(snapshot)
			w.net.heal()
			w.run(2 * time.Duration(lease) * time.Second)
			n.withholds(n.ben, n.ada)
			if got := n.status(host).Awaited.Admins; !slices.Equal(got, []identity.DeviceID{n.cam.id}) {
				t.Errorf("it says that it waits for %v", got)
			}
			n.save(n.ben, n.root, "meanwhile")

			n.owner.crash() // They need not be online together.
			w.run(time.Minute)
			n.cam.start()
			w.run(20 * time.Second)
			n.delivers(n.cam, n.ben)
			n.withholds(n.ben, n.ada)
		})
	}
}

// The snapshot is from when it had fellows. They tell it that they have left, and know nothing of what it then confirmed alone.
func TestFormerHostsDoNotProveARolledBackOnlyHost(t *testing.T) {
	for _, hosts := range []int{2, 3} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			w, n := newBureau(t, hosts)
			rolled := n.hosts[0]
			snapshot := rolled.disk.Snapshot()
			for _, p := range n.hosts[1:] {
				w.must(n.remove(n.owner, p, n.root))
			}
			n.awaitHosts(rolled)
			w.run(10 * time.Second)
			w.net.split(n.ada, n.ben, n.cam)
			n.cut(n.ada)
			n.owner.node.Commit()
			n.owner.crash()
			w.run(pastLease)

			rolled.replaceDisk(snapshot)
			if w.until(pastLease, n.counts(rolled)) {
				t.Error("it counts on the word of former hosts")
			}
			w.net.heal()
			w.run(pastLease)
			n.withholds(n.ben, n.ada)

			n.owner.start()
			w.run(20 * time.Second)
			n.delivers(n.ben, n.cam)
		})
	}
}

func TestARestartedHostTakesWritesAndNamesTheHostThatItWaitsFor(t *testing.T) {
	for name, end := range map[string]func(bureau){
		"that host returns":        func(n bureau) { n.hosts[2].start() },
		"its operator releases it": func(n bureau) { n.releaseIfWaiting(n.hosts[0]) },
		"an owner releases it": func(n bureau) {
			n.w.must(n.owner.node.Cuts.ReleaseHosts(n.id, n.recovery))
			n.owner.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.hosts[2].crash()
			n.hosts[0].restart()
			n.hosts[1].restart()
			if n.owner.node.Cuts.ReleaseHosts(n.id, identity.NewRecovery()) == nil {
				t.Error("a stranger's key released the hosts")
			}
			w.run(pastLease)
			if st := n.status(n.hosts[0]); st.Serving || !slices.Equal(st.Awaited.Hosts, []identity.DeviceID{n.hosts[2].id}) {
				t.Errorf("it serves: %t, and waits for %v", st.Serving, st.Awaited)
			}
			work := n.save(n.ada, n.root, "meanwhile")
			end(n)
			w.within(30*time.Second, "the write is delivered", work.reaches(n.ben))
			n.cut(n.cam)
			w.within(time.Minute, "no release is in force", func() bool { return !n.status(n.hosts[0]).Released })
			n.hosts[0].node.Commit()

			if n.hosts[2].node != nil {
				n.hosts[2].crash()
			}
			n.hosts[0].node.Commit()
			n.hosts[0].restart()
			if w.until(pastLease, n.counts(n.hosts[0])) {
				t.Error("its proof outlasts a restart")
			}
		})
	}
}

// To a machine that is put back with its memory, the rollback looks like a sleep.
func TestAHostProvesItselfAgainAfterASleep(t *testing.T) {
	w, n := newBureau(t, 1)
	n.owner.crash()
	n.hosts[0].sleep(time.Minute)
	if w.run(pastLease); n.status(n.hosts[0]).Serving {
		t.Error("it serves")
	}
	n.owner.start()
	w.run(20 * time.Second)
	n.delivers(n.ada, n.ben)
}

// playRollback is a fault schedule whose one lost disk is a host's, which is put back to a snapshot with no trace.
func playRollback(t *testing.T, seed uint64) {
	t.Helper()
	newSchedule(t, seed, int(seed%2), long).playWithRollback()
}

func (s *schedule) playWithRollback() {
	w := s.w
	rolled, done := pick(w, s.hosts[:2]), false
	var snapshot *crashfs.Mem
	s.lostDisk = true
	s.alsoAct = func() {
		switch n := w.rand.IntN(12); {
		case done || rolled.node == nil:
		case snapshot == nil && n < 3:
			snapshot = rolled.disk.Snapshot()
		case snapshot != nil && n == 0 && s.mayLoseDisk(rolled):
			done = true
			rolled.replaceDisk(snapshot)
		}
	}
	s.play()
}
