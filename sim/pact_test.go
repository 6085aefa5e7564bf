package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// pastPact is long enough for two hosts to make a pact, and for one to run out.
const pastPact = 6 * time.Minute

func TestAHostLosesPowerWhileAnotherOfThreeIsLongGone(t *testing.T) {
	for name, disk := range map[string]func(now, old *crashfs.Mem) *crashfs.Mem{
		"as it was":   func(now, _ *crashfs.Mem) *crashfs.Mem { return now },
		"rolled back": func(_, old *crashfs.Mem) *crashfs.Mem { return old },
		"emptied":     func(_, _ *crashfs.Mem) *crashfs.Mem { return crashfs.New(1) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			snapshots := []*crashfs.Mem{n.hosts[0].disk.Snapshot(), n.hosts[1].disk.Snapshot()}
			n.hosts[2].crash()
			n.ada.crash()
			w.run(pastPact)
			n.cut(n.ada)
			n.owner.crash()
			for i, outage := range []time.Duration{0, 4 * time.Minute} {
				host := n.hosts[i]
				host.crash()
				w.run(outage)
				host.replaceDisk(disk(host.disk, snapshots[i]))
				w.within(20*time.Second, "it counts again", n.counts(host))
				w.run(20 * time.Second)
				n.delivers(n.ben, n.cam)
				w.run(pastPact)
			}
			n.ada.start()
			n.withholds(n.ben, n.ada)
		})
	}
}

// A host in a pact is put with the third host and the owner, who removes Ada. It is then rolled back, and starts beside its partner.
func TestAPactProvesNoHostThatHasCountedWithoutItsPartner(t *testing.T) {
	for name, meanwhile := range map[string]func(bureau){
		"it runs on":   func(bureau) {},
		"it is killed": func(n bureau) { n.hosts[0].restart() },
		"only the owner joins the two": func(n bureau) {
			n.w.net.cut[[2]*peer{n.hosts[0], n.hosts[2]}], n.w.net.cut[[2]*peer{n.hosts[2], n.hosts[0]}] = true, true
		},
		"it reboots, and the owner reaches all": func(n bureau) {
			delete(n.w.net.cut, [2]*peer{n.owner, n.hosts[1]})
			delete(n.w.net.cut, [2]*peer{n.hosts[1], n.owner})
			n.hosts[0].memory = nil
			n.hosts[0].restart()
			n.w.run(40 * time.Second)
			n.w.net.split(n.hosts[0], n.hosts[2], n.owner)
		},
	} {
		for _, apart := range []time.Duration{time.Minute, pastPact} {
			t.Run(fmt.Sprint(name, " for ", apart), func(t *testing.T) {
				w, n := newBureau(t, 3)
				keepMachinesUp(n.hosts)
				rolled, third := n.hosts[0], n.hosts[2]
				w.net.split(third)
				w.run(pastPact)
				snapshot := rolled.disk.Snapshot()
				w.net.heal()
				w.net.split(rolled, third, n.owner)
				meanwhile(n)
				w.must(n.remove(n.owner, n.ada, n.root))
				if !w.until(apart, n.nothingPending) {
					if apart == pastPact && rolled.memory != nil {
						t.Fatal("the pact does not end")
					}
					return
				}
				n.owner.crash()
				third.crash()
				rolled.crash()
				w.run(time.Minute)
				rolled.memory = nil
				rolled.replaceDisk(snapshot)
				w.net.heal()
				w.run(pastLease)
				n.withholds(n.ben, n.ada)
			})
		}
	}
}

func TestAPactEndsAsSoonAsTheThirdHostIsBack(t *testing.T) {
	w, n := newBureau(t, 3)
	n.hosts[2].crash()
	w.run(pastPact)
	n.hosts[2].start()
	w.within(5*time.Second, "it counts", n.counts(n.hosts[2]))
	w.run(2 * time.Second)
	n.hosts[1].crash()
	n.cut(n.ada)
	w.run(pastLease)
	n.delivers(n.ben, n.cam)
}

func TestAPactHoldsUpNoOtherRestart(t *testing.T) {
	for name, fault := range map[string]func(a, b *peer){
		"both are killed":         func(a, b *peer) { a.crash(); b.crash() },
		"both are stopped":        func(a, b *peer) { a.stop(); b.stop() },
		"one is killed":           func(a, _ *peer) { a.crash() },
		"one is cleanly rebooted": func(a, _ *peer) { a.stop(); a.memory = nil },
	} {
		for _, outage := range []time.Duration{0, pastPact} {
			t.Run(fmt.Sprint(name, " for ", outage), func(t *testing.T) {
				w, n := newBureau(t, 3)
				keepMachinesUp(n.hosts)
				n.owner.crash()
				n.hosts[2].crash()
				w.run(pastPact)
				fault(n.hosts[0], n.hosts[1])
				w.run(outage)
				for _, p := range n.hosts[:2] {
					if p.node == nil {
						p.start()
					}
				}
				w.run(pastLease)
				n.delivers(n.ben, n.cam)
			})
		}
	}
}

// playPacts is a fault schedule in which a host is often away for long enough that the others make a pact. One of those then loses power, and once its disk too.
func playPacts(t *testing.T, seed uint64) {
	t.Helper()
	s := newSchedule(t, seed, 0, long)
	w, replaced := s.w, false
	s.lostDisk = true
	s.alsoAct = func() {
		order := w.rand.Perm(3)
		falls, stays, away := s.hosts[order[0]], s.hosts[order[1]], s.hosts[order[2]]
		if w.rand.IntN(12) > 0 {
			return
		}
		s.sendAway(away, falls, stays)
		snapshot := falls.disk.Snapshot()
		if w.run(3 * time.Minute); !falls.running() {
			return
		}
		s.disturbStop(falls, stays)
		w.run(pick(w, []time.Duration{w.between(0, 6*w.net.delay), 5 * time.Second, 70 * time.Second}))
		if !replaced && w.rand.IntN(2) == 0 && s.mayLoseDisk(falls) {
			replaced = true
			falls.replaceDisk(snapshot)
		} else {
			falls.restart()
		}
	}
	s.play()
}

func TestFaultSchedulesWithPacts(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playPacts(t, seed) })
	}
}

func TestKnownIssueAHostThatLosesPowerJustAfterAnotherHasGoneWaitsForAPerson(t *testing.T) {
	w, n := newBureau(t, 3)
	n.hosts[2].crash()
	w.run(time.Minute)
	if n.hosts[0].restart(); w.until(pastPact, n.counts(n.hosts[0])) {
		t.Error("it counts again, so this is no known issue any more")
	}
}
