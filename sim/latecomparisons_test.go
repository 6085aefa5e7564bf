package sim

import (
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
			if compares > 15 { // The busy space has a routine one between each two hosts every 20 to 40 s.
				t.Errorf("the hosts sent each other %d comparisons in a minute", compares)
			}
			n.converge(time.Minute)
		})
	}
}
