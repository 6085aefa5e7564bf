package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
)

// rotLargest damages a peer's largest entry, unknown to it.
func (p *peer) rotLargest() {
	var largest storedEntry
	for _, list := range p.entries() {
		largest = slices.MaxFunc(append(list, largest), func(a, b storedEntry) int { return len(a.body) - len(b.body) })
	}
	injury{largest, len(largest.body) - 100}.strike(p)
}

func TestAHostThatLeavesFirstMendsTheCopiesOfThoseThatStay(t *testing.T) {
	for _, hosts := range []int{2, 3} {
		for _, size := range []int{100 << 10, 2 << 20} {
			t.Run(fmt.Sprint(hosts, " hosts and ", size, " bytes"), func(t *testing.T) {
				w, n := foundBureau(t, hosts)
				n.create()
				w.run(10 * time.Second)
				scan, err := n.tryWrite(n.owner, n.root, "scan", size)
				w.must(err)
				n.converge(20 * time.Second)
				n.owner.setBudget(1)
				w.within(2*time.Minute, "the owner has dropped it", func() bool { return !scan.offlineOn(n.owner) })
				for _, p := range n.hosts[1:] {
					p.rotLargest()
				}
				w.must(n.remove(n.owner, n.hosts[0], n.root))
				n.awaitHosts(n.hosts[1:]...)
				w.within(time.Minute, "it has handed over", func() bool { return !n.status(n.hosts[0]).Needed })
				w.within(time.Minute, "the owner reads it", scan.fetches(n.owner))
			})
		}
	}
}

func TestAMemberWhoLeavesFirstMendsTheOnlyHostsCopy(t *testing.T) {
	w, n := foundBureau(t, 1)
	n.create()
	n.staff(n.ada)
	n.converge(20 * time.Second)
	n.owner.switchOff()
	scan, err := n.tryWrite(n.ada, n.root, "scan", 2<<20)
	w.must(err)
	w.within(time.Minute, "it is saved", scan.isSaved)
	n.hosts[0].rotLargest()
	w.must(n.remove(n.ada, n.ada, n.root))
	w.run(time.Minute)
	n.owner.start()
	w.within(time.Minute, "the owner reads it", scan.fetches(n.owner))
}

func TestAnOnlyHostWithAFullDiskIsSwappedForAnother(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts: ", restarts), func(t *testing.T) {
			w, n := newBureau(t, 1)
			keepMachinesUp(n.hosts)
			full, fellow := n.hosts[0], n.spare[0]
			full.disk.SetCapacity(full.disk.Used())
			full.filled = true
			refused := n.write(n.ben, n.root, "more than fits")
			w.run(30 * time.Second)
			w.must(n.grant(n.owner, fellow, n.root, authority.Hold))
			n.awaitHosts(full, fellow)
			w.within(time.Minute, "the fellow has the write", func() bool { return fellow.stored[refused.entry.Version] != 0 })
			if restarts {
				w.net.split(full)
				if full.restart(); w.until(pastLease, n.counts(full)) {
					t.Fatal("it counts by itself, and has forgotten its fellow")
				}
				w.net.heal()
			}
			w.must(n.remove(n.owner, full, n.root))
			n.awaitHosts(fellow)
			n.cut(n.ada)
			n.delivers(n.ben, n.cam)
		})
	}
}
