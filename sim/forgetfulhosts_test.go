package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

// The old disk has a request for other hosts, and not the roster that met it. The two hosts that left have since been wiped.
func TestARestoredHostAndWipedFormerHostsElectNoRivalRoster(t *testing.T) {
	for name, copyOf := range map[string]func(*crashfs.Mem) *crashfs.Mem{
		"a backup":   (*crashfs.Mem).Copy,
		"a snapshot": (*crashfs.Mem).Snapshot,
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			restored, former := n.hosts[0], n.hosts[1:]
			for _, p := range former {
				p.crash()
			}
			w.must(n.remove(n.owner, former[0], n.root))
			w.run(5 * time.Second)
			old := copyOf(restored.disk)
			w.must(n.remove(n.owner, former[1], n.root))
			for _, p := range n.spare {
				w.must(n.grant(n.owner, p, n.root, authority.Hold))
			}
			w.run(5 * time.Second)
			for _, p := range former {
				p.start()
			}
			n.awaitHosts(restored, n.spare[0], n.spare[1])
			n.converge(time.Minute)

			w.net.split(n.hosts...)
			restored.crash()
			for _, p := range former {
				p.replaceDisk(crashfs.New(w.rand.Uint64()))
			}
			restored.replaceDisk(old)
			w.run(20 * time.Second)
			w.net.heal()
			w.net.split(n.spare...)
			w.run(time.Minute)
			if got, want := restored.graphs[n.id].Hosts(), n.owner.graphs[n.id].Hosts(); !slices.Equal(got, want) {
				t.Errorf("it takes %.6s for the hosts, and the owner %.6s", got, want)
			}

			w.net.heal()
			w.net.split(append([]*peer{n.ada, n.ben}, n.hosts...)...)
			w.run(time.Minute)
			n.cut(n.ada)
			w.run(pastLease)
			n.withholds(n.ben, n.ada)
			w.net.heal()
			n.converge(time.Minute)
			n.delivers(n.ben, n.cam)
		})
	}
}

func TestHostsThatWereAllRestoredElectOnceTheyHaveHeardTheOwner(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.hosts...)
	w.run(pastLease)
	for _, p := range n.hosts {
		p.replaceDisk(p.disk.Copy())
	}
	w.must(n.remove(n.owner, n.hosts[2], n.root))
	w.run(pastLease)
	w.net.heal()
	n.awaitHosts(n.hosts[:2]...)
	n.converge(time.Minute)
}
