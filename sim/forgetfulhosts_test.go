package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

// The old disk has a request for other hosts, and not the roster that met it. The hosts that left have since been wiped.
func TestARestoredHostAndWipedFormerHostsElectNoRivalRoster(t *testing.T) {
	for name, c := range map[string]struct {
		hosts  int
		copyOf func(*crashfs.Mem) *crashfs.Mem
	}{
		"a backup":                 {3, (*crashfs.Mem).Copy},
		"a snapshot":               {3, (*crashfs.Mem).Snapshot},
		"a snapshot of one of two": {2, (*crashfs.Mem).Snapshot},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, c.hosts)
			restored, former := n.hosts[0], n.hosts[1:]
			for _, p := range former {
				p.crash()
			}
			w.must(n.remove(n.owner, former[0], n.root))
			w.run(5 * time.Second)
			old := c.copyOf(restored.disk)
			for _, p := range former[1:] {
				w.must(n.remove(n.owner, p, n.root))
			}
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

func TestARestoredOnlyHostWaitsForAWriterWhoMayHaveRemovedHerInvitee(t *testing.T) {
	w, n := newBureau(t, 1)
	host, writer, invitee := n.hosts[0], w.person("writer"), w.person("invitee")
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		_, records, err := g.GrantCard(n.owner.device, writer.device.Card(), authority.Terms{Scope: n.root, Level: authority.Write, CanShare: true})
		return records, err
	})
	w.must(err)
	n.invite(n.owner, writer)
	w.run(20 * time.Second)
	w.must(n.grant(writer, invitee, n.root, authority.Read))
	w.run(20 * time.Second)
	backup := host.disk.Copy()
	for _, p := range []*peer{n.owner, n.ada, n.ben, n.cam, invitee} {
		p.switchOff()
	}
	w.must(n.remove(writer, invitee, n.root))
	w.within(5*time.Second, "it is confirmed", func() bool { return len(n.status(writer).Pending) == 0 })
	writer.switchOff()
	w.run(pastLease)
	host.replaceDisk(backup)
	n.owner.start()
	invitee.start()
	w.run(pastLease)
	n.withholds(n.owner, invitee)
	for _, p := range []*peer{writer, n.ada, n.ben, n.cam} {
		p.start()
	}
	w.run(20 * time.Second)
	n.delivers(n.owner, writer)
	n.withholds(n.owner, invitee)
}

func TestHostsThatWereAllRolledBackStopOnceTheyMeetTheRosterThatTheyForgot(t *testing.T) {
	w, n := newBureau(t, 2)
	stays, leaves := n.hosts[0], n.hosts[1]
	for _, p := range []*peer{leaves, n.ada, n.ben} {
		p.crash()
	}
	w.must(n.remove(n.owner, leaves, n.root))
	w.run(5 * time.Second)
	snapshots := []*crashfs.Mem{stays.disk.Snapshot(), leaves.disk.Snapshot()}
	for _, p := range n.spare {
		w.must(n.grant(n.owner, p, n.root, authority.Hold))
	}
	w.run(5 * time.Second)
	leaves.start()
	n.awaitHosts(stays, n.spare[0], n.spare[1])
	w.run(time.Minute)

	w.net.split(n.hosts...)
	stays.crash()
	leaves.replaceDisk(snapshots[1])
	stays.replaceDisk(snapshots[0])
	w.within(20*time.Second, "they elect a rival", func() bool { return len(stays.graphs[n.id].Hosts()) == 1 })
	w.net.heal()
	w.net.split(stays, leaves, n.ada, n.ben)
	n.ada.start()
	n.ben.start()
	w.run(30 * time.Second)
	w.net.heal()
	w.net.split(n.spare...)
	w.run(30 * time.Second)
	w.net.heal()
	w.net.split(stays, leaves, n.ada, n.ben)
	w.run(time.Minute)
	n.cut(n.ada)
	w.run(pastLease)
	n.withholds(n.ben, n.ada)
	if n.status(stays).Serving {
		t.Error("it serves as the only host")
	}
	if stays.restart(); n.status(stays).Problem == nil {
		t.Error("its operator is not told")
	}
}
