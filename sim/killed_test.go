package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

// keepMachinesUp has the hosts' later crashes end only their processes.
func keepMachinesUp(hosts []*peer) {
	for _, p := range hosts {
		p.memory = new(crashfs.Memory)
		p.node.Commit()
		p.restart()
		p.w.run(30 * time.Second)
	}
}

func TestMostHostsDeliverAgainAfterTheyAreKilled(t *testing.T) {
	for _, count := range []int{1, 2, 3, 5} {
		for killed := 1; killed <= count/2+1; killed++ {
			t.Run(fmt.Sprint(killed, " of ", count), func(t *testing.T) {
				w, n := newBureau(t, count)
				keepMachinesUp(n.hosts)
				n.cut(n.ada)
				n.owner.crash()
				for _, p := range n.hosts[count/2+1:] {
					p.crash()
				}
				for range 3 { // Each time before it counts again.
					for _, p := range n.hosts[:killed] {
						p.restart()
					}
					w.run(time.Second)
				}
				w.run(pastLease)
				n.delivers(n.ben, n.cam)
				n.withholds(n.ben, n.ada)
			})
		}
	}
}

func TestTwoOfThreeHostsDeliverAgainAfterBothWereStopped(t *testing.T) {
	w, n := newBureau(t, 3)
	keepMachinesUp(n.hosts)
	n.owner.crash()
	n.hosts[2].crash()
	w.run(pastLease)
	for _, p := range n.hosts[:2] {
		p.node.Part()
		p.settle()
		w.run(time.Second)
		p.crash()
	}
	n.hosts[1].start()
	n.hosts[0].start()
	w.run(pastLease)
	n.delivers(n.ben, n.cam)
}

func TestAHostWhoseDiskIsRolledBackInheritsNoProof(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w, n := newBureau(t, count)
			keepMachinesUp(n.hosts)
			rolled, snapshot := n.hosts[0], n.hosts[0].disk.Snapshot()
			w.net.split(append([]*peer{n.ada, n.ben, n.cam}, n.hosts[count/2+1:]...)...)
			n.cut(n.ada)
			for _, p := range append([]*peer{n.owner}, n.hosts[:count/2+1]...) {
				p.crash()
			}
			w.run(pastLease)
			rolled.replaceDisk(snapshot)
			w.net.heal()
			w.run(pastLease)
			for i := range 50 { // Its store grows past where it was.
				n.save(n.ben, n.root, fmt.Sprint(i))
			}
			rolled.restart()
			w.run(pastLease)
			n.withholds(n.ben, n.ada)
		})
	}
}

// playKills is playRollback on machines whose memory outlives each crash.
func playKills(t *testing.T, seed uint64) {
	t.Helper()
	s := newSchedule(t, seed, int(seed%2), long)
	keepMachinesUp(s.hosts)
	s.playWithRollback()
}

func TestTwoOfThreeHostsDeliverAgainAfterAllWereStoppedInTurn(t *testing.T) {
	for away := range 3 {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			w, n := newBureau(t, 3)
			keepMachinesUp(n.hosts)
			for _, p := range n.hosts {
				p.stop()
				w.run(20 * time.Second)
			}
			w.run(pastLease)
			n.hosts[(away+1)%3].start()
			n.hosts[(away+2)%3].start()
			w.run(30 * time.Second)
			n.delivers(n.ben, n.cam)
		})
	}
}

// The run in between is of another release, or in another container, and so leaves the note as it was.
func TestARunThatKeptNoNoteEndsTheInheritance(t *testing.T) {
	for _, count := range []int{1, 3, 5} {
		for _, othersRestart := range []bool{false, true} {
			t.Run(fmt.Sprint(count, " hosts, and the others restart: ", othersRestart), func(t *testing.T) {
				w, n := newBureau(t, count)
				w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
				keepMachinesUp(n.hosts)
				rolled, knowing, unaware := n.hosts[0], n.hosts[:count/2+1], n.hosts[count/2+1:]
				rolled.stop()
				snapshot, memory := rolled.disk.Snapshot(), rolled.memory
				rolled.memory = nil
				rolled.start()
				w.run(30 * time.Second)
				w.net.split(append([]*peer{n.cam}, knowing...)...)
				w.must(n.remove(n.cam, n.ada, n.root))
				w.within(time.Minute, "it is confirmed", func() bool { return len(n.status(n.cam).Pending) == 0 })
				for _, p := range append([]*peer{n.cam}, knowing...) {
					p.crash()
				}
				if w.run(pastLease); othersRestart {
					for _, p := range unaware {
						p.restart()
					}
				}
				rolled.memory = memory
				rolled.replaceDisk(snapshot)
				w.net.heal()
				w.run(pastLease)
				rolled.restart()
				w.run(pastLease)
				n.withholds(n.ben, n.ada)
			})
		}
	}
}

// The fellow that was away last met a process that the note does not name. The proof is newer than that one.
func TestASightingFromBeforeTheProofLeavesTheInheritance(t *testing.T) {
	reboot := func(p *peer) { p.memory = new(crashfs.Memory); p.restart() }
	for name, meanwhile := range map[string]func(*peer){
		"a reboot":    reboot,
		"two reboots": func(p *peer) { reboot(p); p.w.run(20 * time.Second); reboot(p) },
		"a new disk":  (*peer).wipe,
	} {
		for _, fellowRestarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", and the fellow restarts: ", fellowRestarts), func(t *testing.T) {
				w, n := newBureau(t, 5)
				keepMachinesUp(n.hosts)
				n.owner.crash()
				heir, fellow := n.hosts[0], n.hosts[4]
				w.net.split(fellow)
				meanwhile(heir)
				if w.run(30 * time.Second); fellowRestarts {
					fellow.restart()
				}
				for _, p := range []*peer{n.hosts[2], n.hosts[3], heir} {
					p.crash()
				}
				w.net.heal()
				heir.start()
				w.run(pastLease)
				n.delivers(n.ben, n.cam)
			})
		}
	}
}

func TestALoneHostCountsAfterALongStopOnOneOwnersWord(t *testing.T) {
	w, n := newBureau(t, 1)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	keepMachinesUp(n.hosts)
	n.ada.crash()
	n.hosts[0].crash()
	w.run(10 * time.Minute)
	n.hosts[0].start()
	w.run(20 * time.Second)
	n.delivers(n.ben, n.cam)
}

// abandonHosts has the owner give up all the hosts for a spare one, and then remove Ada, while she and Ben are off.
func (n bureau) abandonHosts() {
	w := n.w
	for _, p := range append([]*peer{n.ada, n.ben, n.cam}, n.hosts...) {
		p.crash()
	}
	for _, p := range n.hosts {
		w.must(n.remove(n.owner, p, n.root))
	}
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
	n.owner.settle()
	w.run(30 * time.Second)
	n.cut(n.ada)
	n.owner.crash()
	w.run(10 * time.Minute)
}

func TestAnAbandonedLoneHostThatStartsOutOfReachServesNobody(t *testing.T) {
	w, n := newBureau(t, 1)
	keepMachinesUp(n.hosts)
	n.abandonHosts()
	returning := []*peer{n.hosts[0], n.ada, n.ben}
	w.net.split(returning...)
	for _, p := range returning {
		p.start()
	}
	w.run(pastLease)
	n.withholds(n.ben, n.ada)
}

func TestAbandonedHostsThatReturnInReachOfANewOneNeverCount(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		for delay := range 6 {
			t.Run(fmt.Sprint(rebooted, delay), func(t *testing.T) {
				w, n := newBureau(t, 3)
				if !rebooted {
					keepMachinesUp(n.hosts)
				}
				n.abandonHosts()
				w.run(time.Duration(delay) * time.Second)
				for _, p := range n.hosts {
					p.start()
				}
				serves := func(p *peer) bool { return p.graphs[n.id].IsHost(p.id) && n.status(p).Serving }
				if w.until(time.Minute, func() bool { return slices.ContainsFunc(n.hosts, serves) }) {
					t.Error("one of them serves")
				}
			})
		}
	}
}
