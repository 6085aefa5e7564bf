// Package tree decides who passes a host's live writes on to its readers. It is pure: it has no clock and does no I/O.
//
// A peer sends the copies of a write one after another, so its last reader waits for all of them.
// A carrier, which is a relay or another host, takes one copy and sends it to some of the readers.
// That costs them a hop, and saves everyone most of the queue.
//
// A reader gets its place once. It moves only if its carrier fails or is full, or if the tree has to grow or is no longer needed.
// A tree that keeps moving its readers rests for longer each time.
package tree

import (
	"cmp"
	"slices"
	"time"
)

// Stage is how near a carrier is to being of use.
type Stage int

// The stages.
const (
	// Uncalled would have to be shown the space's records.
	Uncalled Stage = iota
	Called
	// Ready has said what its load is, and would pass writes on.
	Ready
)

// Carrier is a peer that could pass writes on.
type Carrier struct {
	Load
	Readers int
	// Hop is how long a byte takes to reach it.
	Hop   time.Duration
	Host  bool
	Stage Stage
	// Doubted is set while it may be out of reach. It gets no more readers.
	Doubted bool
}

// Problem is one host's part of one space.
type Problem struct {
	Traffic
	// Own counts the copies for the other hosts, which get them whether they carry or not.
	Own Load
	// Unmeasured is set if its capacity is only the most that it has been seen to send.
	Unmeasured bool
	// Readers counts them all, and Kept those whose place is with the host.
	Readers, Kept int
	// Carriers that are equally quick are in order of preference.
	Carriers []Carrier
}

// alone returns how many seconds the host would take over some traffic by itself, or zero if its uplink has no known limit.
func (p Problem) alone(t Traffic) float64 {
	if p.Own.Capacity == 0 {
		return 0
	}
	return float64(p.Readers) * t.clump() / max(p.Own.Capacity-p.Own.Taken, p.Own.Capacity*(1-full))
}

// standsBy reports whether the audience is so large that one large edit would be late.
func (p Problem) standsBy() bool { return p.alone(Traffic{Size: urgentWrite}) > standByAbove.Seconds() }

// Crowded reports whether the host has a use for carriers.
func (p Problem) Crowded() bool { return p.alone(p.Traffic) > quickEnough.Seconds() || p.standsBy() }

// Tree is what a host remembers between two looks at its problem.
type Tree struct {
	// clump and own are what it last planned for.
	clump float64
	own   Load
	// idleSince is set while the host would be quickest by itself.
	idleSince time.Time
	// tooSlow is what its uplink was taken to carry when it last was not.
	tooSlow float64
	// guessed is set while readers have the places that they got when the space was quiet, and no carrier counted as fast.
	guessed bool
	// beatenSince is set while another shape would be better than the present one.
	beatenSince time.Time
	rest        rest
}

// Outgrown reports whether the traffic or the host's uplink has changed enough for another look since it last said so.
func (t *Tree) Outgrown(traffic Traffic, own Load) bool {
	if !differ(traffic.clump(), t.clump) && !own.Differs(t.own) {
		return false
	}
	t.clump, t.own = traffic.clump(), own
	return true
}

// Grow returns the shape that follows the present one, and the carriers to have at hand for it and for what may come.
func (t *Tree) Grow(now time.Time, p Problem) (next Shape, call []int) {
	if p.Own.Capacity == 0 {
		return p.bare(), nil
	}
	if p.Unmeasured && p.Own.Capacity >= swift && !p.standsBy() { // Only the copies for all its readers would show how much more it can do.
		p.Own.Capacity *= 2
	}
	p.Carriers = p.believed()
	t.guessed = t.guessed || p.Rate == 0
	expected := p
	if p.standsBy() {
		if expected.Size = urgentWrite; p.Traffic == (Traffic{}) {
			p = expected
		}
	}
	best := p.bare()
	if p.alone(p.Traffic) > quickEnough.Seconds() {
		best = p.best(Ready)
	}
	if p.Crowded() {
		call = expected.best(Uncalled).used()
	}
	present := p.present()
	if t.idleSince = cmp.Or(t.idleSince, now); best.carried() > 0 {
		t.idleSince, t.tooSlow = time.Time{}, p.Own.Capacity
	} else if idle := now.Sub(t.idleSince); idle >= ShrinkAfter || p.Own.Capacity > noticeable*t.tooSlow && !p.standsBy() {
		return best, call
	} else if idle < shortestSpan && p.standsBy() { // The first few writes say little.
		return present, call
	}
	gain := tolerance
	if len(best.used()) > len(present.used()) && present.carried() > 0 { // Growth has an end, so it need not be held back.
		gain = leastGain
	}
	if t.guessed && p.Rate > 0 && p.favoursFast(best, present) && p.beats(best, present, leastGain) {
		t.guessed, t.beatenSince = false, time.Time{}
		return best, call
	}
	if !p.beats(best, present, gain) {
		t.beatenSince = time.Time{}
		return present, call
	}
	if t.beatenSince = cmp.Or(t.beatenSince, now); now.Sub(t.beatenSince) < Patience && !p.presses(best, present) {
		return present, call
	}
	if grows := len(best.used()) > len(present.used()) || p.unloadsHost(best, present); !grows {
		if !t.rest.over(now) {
			return present, call
		}
		t.rest.noteMove(now)
	}
	t.guessed, t.beatenSince = p.Rate == 0, time.Time{}
	return best, call
}

// favoursFast reports whether a shape gives more readers to a carrier that is much faster than the host.
func (p Problem) favoursFast(s, present Shape) bool {
	return slices.ContainsFunc(s.used(), func(i int) bool { return s[i] > present[i] && p.Carriers[i].Capacity > overrating*p.Own.Capacity })
}

// Waiting reports whether a better shape has yet to prove that it lasts.
func (t *Tree) Waiting() bool { return !t.beatenSince.IsZero() }

// presses reports whether a better shape cannot wait: it takes most readers off the host, relieves an overfull uplink, or saves much of the wait.
func (p Problem) presses(s, present Shape) bool {
	wait, _ := p.cost(s)
	was, use := p.cost(present)
	return wait < was*(1-pressingGain) || use > overfull || p.unloadsHost(s, present)
}

func (p Problem) unloadsHost(s, present Shape) bool {
	return s.carried()-present.carried() > max(fewReaders, p.Readers-s.carried())
}

// present returns the shape in which nobody moves, and the readers that have no place get one.
func (p Problem) present() Shape {
	s := p.bare()
	for i, c := range p.Carriers {
		s[i] = c.Readers
	}
	return p.fill(s, s.used(), p.Kept)
}
