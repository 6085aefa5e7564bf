package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

// Nothing is lost and no link ends: everything is only late, as when hosts run out of CPU. One space is written to, and nine are quiet.
func TestHostsThatAreOnlyLateStartNoComparison(t *testing.T) {
	spells := map[string]func(*world, []*peer){
		"slow answers": func(w *world, _ []*peer) {
			usual := w.net.delay
			for i := range 8 {
				w.net.delay = usual + time.Duration(i+1)*250*time.Millisecond
				w.run(time.Second)
			}
			w.net.delay = usual
			w.run(4 * time.Second)
		},
		"hosts that run in snatches": func(w *world, hosts []*peer) {
			for i := range 8 {
				hosts[i%len(hosts)].pause(time.Duration(1500+250*i) * time.Millisecond)
				w.run(1200 * time.Millisecond)
			}
			w.run(2400 * time.Millisecond)
		},
	}
	for name, spell := range spells {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			for range 9 {
				quiet := w.space(n.owner, n.hosts...)
				quiet.staff(n.ada, n.ben, n.cam)
				quiet.save(n.ada, quiet.root, "first")
			}
			w.run(time.Minute)
			compares := 0
			w.onSend = func(from, to *peer, m protocol.Message) {
				if _, is := m.(*protocol.Compare); is && from.community && to.community {
					compares++
				}
			}
			for i := range 200 {
				w.after(time.Duration(i)*300*time.Millisecond, func() { n.write(n.ada, n.root, "story") })
			}
			for range 5 {
				spell(w, n.hosts)
			}
			if compares > 10 {
				t.Errorf("the hosts sent each other %d comparisons in a minute", compares)
			}
			n.converge(time.Minute)
		})
	}
}

// One space is written to, and nine are quiet. The hosts freeze in turn, each for long enough to fail a test.
func TestADeviceLeavesALatePrimaryOnlyInTheSpacesThatAreInUse(t *testing.T) {
	w, n := newNewsroom(t, 3)
	var quiet []*space
	for range 9 {
		s := w.space(n.owner, n.hosts...)
		s.staff(n.ada, n.ben, n.cam)
		s.save(n.ada, s.root, "first")
		quiet = append(quiet, s)
	}
	w.run(time.Minute)
	compares := 0
	w.onSend = func(_, _ *peer, m protocol.Message) {
		if c, is := m.(*protocol.Compare); is && slices.ContainsFunc(quiet, func(s *space) bool { return s.root == c.Set.Scope }) {
			compares++
		}
	}
	for i := range 6 {
		n.hosts[i%3].pause(2500 * time.Millisecond)
		w.within(2*time.Second, "a write is saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben, n.cam))
		w.run(15 * time.Second)
	}
	if compares > 0 {
		t.Errorf("the quiet spaces were compared %d times", compares)
	}
	for _, s := range quiet {
		for _, host := range n.hosts[:2] {
			host.pause(3 * time.Second)
		}
		w.run(2 * time.Second)
		w.within(2*time.Second, "a quiet space's write is saved and delivered", s.write(n.ada, s.root, "second").savedAndReaches(n.ben, n.cam))
		w.run(15 * time.Second)
	}
}
