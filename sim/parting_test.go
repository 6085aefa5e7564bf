package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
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

// A lease that the owner got from it and the third host would prove the one that parted, unknown to the one that waits.
func TestAHostThatWaitsHelpsNobodyToALease(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(*peer)
		renews bool
	}{"crashed": {(*peer).crash, true}, "parted": {(*peer).stop, false}} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.hosts[2].crash()
			w.run(pastLease)
			c.end(n.hosts[0])
			answers, renews := 0, false
			w.onSend = func(from, to *peer, m protocol.Message) {
				if m, is := m.(*protocol.Renewed); is && from == n.hosts[1] && to == n.owner {
					answers, renews = answers+1, renews || m.Usual != protocol.NotRenewed || len(m.Except) > 0
				}
			}
			if w.run(pastLease); answers == 0 || renews != c.renews {
				t.Errorf("one of its %d answers counts towards a lease: %t", answers, renews)
			}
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

// playParting is a fault schedule with planned stops, most of them while another host is away. A stop may be cut short,
// lose one direction of its link or cross a removal. The one lost disk is that of a host that has stopped.
func playParting(t *testing.T, seed uint64) {
	t.Helper()
	s := newSchedule(t, seed, 0, long)
	w := s.w
	snapshots, replaced := map[*peer]*crashfs.Mem{}, false
	s.lostDisk = true
	s.alsoAct = func() {
		order := w.rand.Perm(3)
		parts, stays, away := s.hosts[order[0]], s.hosts[order[1]], s.hosts[order[2]]
		if w.rand.IntN(6) > 0 {
			return
		}
		s.sendAway(away, parts, stays)
		if w.run(pick(w, []time.Duration{time.Second, 20 * time.Second, 70 * time.Second})); !parts.running() {
			return
		}
		if snapshots[parts] == nil {
			snapshots[parts] = parts.disk.Snapshot()
		}
		parts.node.Part()
		parts.settle()
		s.disturbStop(parts, stays)
		w.run(pick(w, []time.Duration{w.between(0, 6*w.net.delay), 2 * time.Second, 5 * time.Second}))
		replace := !replaced && w.rand.IntN(3) == 0 && s.mayLoseDisk(parts)
		parts.node.Commit()
		parts.crash()
		if replaced = replaced || replace; replace {
			parts.disk = pick(w, []*crashfs.Mem{snapshots[parts], crashfs.New(w.rand.Uint64())})
			parts.disks++
			clear(parts.reliedOn)
		}
		s.disturbStop(parts, stays)
		if w.run(pick(w, []time.Duration{0, 5 * time.Second, 70 * time.Second})); parts.node == nil {
			parts.start()
		}
	}
	s.play()
}

// sendAway takes a host out of the reach of two others, and perhaps of everyone.
func (r *schedule) sendAway(away *peer, others ...*peer) {
	w := r.w
	w.net.heal()
	for _, host := range r.hosts {
		if host.node == nil {
			host.start()
		}
	}
	w.run(pick(w, []time.Duration{0, 20 * time.Second, 20 * time.Second}))
	switch w.rand.IntN(3) {
	case 0:
		away.crash()
	case 1:
		w.net.split(away)
	default:
		for _, other := range others {
			w.net.cut[pick(w, [][2]*peer{{away, other}, {other, away}})] = true
		}
	}
}

func (r *schedule) disturbStop(parts, stays *peer) {
	w := r.w
	switch n := w.rand.IntN(8); {
	case n == 0:
		w.net.cut[pick(w, [][2]*peer{{parts, stays}, {stays, parts}})] = true
	case n == 1:
		w.net.heal()
	case n < 4 && r.owner.running():
		_ = r.remove(r.owner, pick(w, r.people[1:]), r.root) // They may be out already.
	}
}
