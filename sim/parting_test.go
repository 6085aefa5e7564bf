package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

// stop is a planned stop.
func (p *peer) stop() {
	p.node.Part()
	p.settle()
	p.w.run(2 * time.Second)
	p.node.Commit()
	p.crash()
}

func TestTwoOfThreeHostsRestartInTurnWithNobodysHelp(t *testing.T) {
	for name, disk := range map[string]func(old *crashfs.Mem) *crashfs.Mem{
		"as it was":   nil,
		"rolled back": func(old *crashfs.Mem) *crashfs.Mem { return old },
		"emptied":     func(*crashfs.Mem) *crashfs.Mem { return crashfs.New(1) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			snapshots := []*crashfs.Mem{n.hosts[0].disk.Snapshot(), n.hosts[1].disk.Snapshot()}
			n.hosts[2].crash()
			n.ada.crash()
			n.cut(n.ada)
			n.owner.crash()
			w.run(pastLease)
			for i, host := range n.hosts[:2] {
				host.stop()
				if w.run(pastLease); disk == nil {
					host.start()
				} else {
					host.replaceDisk(disk(snapshots[i]))
				}
				w.within(20*time.Second, "it counts again", n.counts(host))
				w.run(20 * time.Second)
				n.delivers(n.ben, n.cam)
			}
			n.ada.start()
			n.withholds(n.ben, n.ada)
		})
	}
}

// After it has parted, a host runs again and may confirm a cut with the third. Its disk is then put back to the stop.
func TestPartingProvesNoHostThatHasRunSince(t *testing.T) {
	for name, run := range map[string]func(n bureau){
		"with the host that waited": func(n bureau) { n.hosts[0].start() },
		"with an owner who has reached both others": func(n bureau) {
			n.w.net.heal()
			for _, host := range []*peer{n.hosts[0], n.hosts[2]} {
				n.w.net.cut[[2]*peer{host, n.hosts[1]}], n.w.net.cut[[2]*peer{n.hosts[1], host}] = true, true
			}
			n.hosts[0].start()
			n.w.run(10 * time.Second)
			n.owner.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			parted, third := n.hosts[0], n.hosts[2]
			w.net.split(third)
			w.run(pastLease)
			parted.stop()
			snapshot := parted.disk.Snapshot()
			run(n)
			w.run(pastLease)
			w.net.heal()
			w.net.split(parted, third, n.owner)
			w.must(n.remove(n.owner, n.ada, n.root))
			if !w.until(pastLease, func() bool { return len(n.status(n.owner).Pending) == 0 }) {
				if n.counts(parted)() {
					t.Fatal("two witnesses confirmed nothing")
				}
				return
			}
			n.owner.crash()
			third.crash()
			w.run(pastLease)
			parted.replaceDisk(snapshot)
			w.net.heal()
			w.run(pastLease)
			n.withholds(n.ben, n.ada)
		})
	}
}

func TestAFellowHostAndEveryAdminDoNotProveAHostThatCrashed(t *testing.T) {
	w, n := newBureau(t, 3)
	rolled, knowing, invitee := n.hosts[0], n.hosts[2], w.person("invitee")
	n.share(n.cam, authority.Terms{Scope: n.root, Level: authority.Write, CanShare: true})
	n.converge(10 * time.Second)
	w.must(n.grant(n.cam, invitee, n.root, authority.Read))
	n.converge(20 * time.Second)
	n.delivers(n.ben, invitee)
	snapshot := rolled.disk.Snapshot()
	w.net.split(rolled, knowing, n.cam)
	w.must(n.remove(n.cam, invitee, n.root))
	w.within(time.Minute, "it is confirmed", func() bool { return len(n.status(n.cam).Pending) == 0 })
	n.cam.crash()
	knowing.crash()
	w.run(pastLease)
	rolled.replaceDisk(snapshot)
	w.net.heal()
	w.run(pastLease)
	n.withholds(n.ben, invitee)
}
