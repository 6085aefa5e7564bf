package sim

import (
	"fmt"
	"testing"
	"time"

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
