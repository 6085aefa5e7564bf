package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

// TestStarvedSchedules adds a machine that is far too busy to the usual faults: every peer runs only in snatches,
// so that echoes come late and waits run out. Answers must stay honest, and once it ends the usual minute must be enough.
func TestStarvedSchedules(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newSchedule(t, seed, int(seed%2), long)
			for _, host := range r.hosts {
				host.uplink.rate = mbit(20)
			}
			s := starvation{schedule: r, longest: pick(r.w, []time.Duration{300 * time.Millisecond, 3 * time.Second, 15 * time.Second})}
			for _, p := range r.w.peers {
				s.freeze(p)
			}
			r.beforeHealing = func() { s.over = true }
			r.play()
		})
	}
}

// starvation freezes peers again and again, with a moment's running in between.
type starvation struct {
	*schedule
	longest time.Duration
	over    bool
}

func (s *starvation) freeze(p *peer) {
	if s.over {
		return
	}
	w := s.w
	frozen := w.between(0, s.longest)
	if p.running() {
		p.pause(frozen)
	}
	w.after(frozen, func() {
		if !s.over && p.running() && !p.community && w.between(0, 20*time.Second) < frozen {
			s.use(p)
		}
		w.after(w.between(time.Millisecond, s.longest/10), func() { s.freeze(p) })
	})
}

// use makes up for the schedule's own actions, which seldom find their actor running.
func (s *starvation) use(p *peer) {
	w := s.w
	switch n := w.rand.IntN(10); {
	case p == s.owner && n < 4:
		_ = s.grant(p, pick(w, s.people[1:]), pick(w, s.scopes[:3]), authority.Write)
	case p == s.owner && n < 6:
		_ = s.remove(p, pick(w, s.people[1:]), pick(w, s.scopes[:3]))
	default:
		_, _ = s.tryWrite(p, pick(w, s.scopes), fmt.Sprint("doc", w.rand.IntN(3)), pick(w, []int{3000, 30_000, 60_000}))
	}
}
