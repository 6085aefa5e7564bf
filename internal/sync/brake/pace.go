package brake

import "time"

const (
	// heldEvery is how often a held writer sends a small version all the same.
	heldEvery = 2 * time.Second
	// One that is let go starts at firstRate versions a second, or at one part in setback of the rate at which it was stopped.
	firstRate = 4
	setback   = 4
)

// Pace is the writer's side of the brake. To send all that it has kept at once would flood the host again before that could say so.
// So each version that it sends raises its rate by one a second, until none is left.
type Pace struct {
	next time.Time
	// rate is in small versions a second, or zero for no limit.
	rate int
}

// Slow reports whether versions are being paced, though the host does not ask for that.
func (p *Pace) Slow() bool { return p.rate > 0 }

// Next returns when the next version may go.
func (p *Pace) Next() time.Time { return p.next }

// Release follows the end of a hold in which versions were kept.
func (p *Pace) Release(now time.Time) { p.next, p.rate = now, max(firstRate, p.rate/setback) }

// Sent follows the sending of a version that stands for some small ones. It says whether the writer is held, and whether more are waiting.
func (p *Pace) Sent(now time.Time, held bool, weight int, more bool) {
	switch {
	case held:
		p.next = now.Add(heldEvery * time.Duration(weight))
	case more && p.Slow():
		p.next, p.rate = now.Add(time.Second*time.Duration(weight)/time.Duration(p.rate)), p.rate+weight
	default:
		*p = Pace{}
	}
}

// Hold is a Pace that follows its host's word. The zero value is held.
type Hold struct {
	Pace
	released bool
	// LookAt is when a version that is waiting may go, or zero.
	LookAt time.Time
}

// Follow takes what the host says now.
func (h *Hold) Follow(now time.Time, held bool) {
	if !held && !h.released {
		h.Release(now)
	}
	h.released = !held
}
