package clocks

import (
	"cmp"
	"slices"
	"time"
)

// Two devices that have never compared clocks can still order two moments, by how long ago each was when they meet.

// SurelyOlder reports whether one age is greater than another, at any drift between the two clocks that measured them.
func SurelyOlder(age, than time.Duration) bool { return age-age/worstDrift > than }

// maxSteps bounds a [Growth].
const maxSteps = 2048

// Growth remembers by when a number that only grows had reached each value. It forgets detail, and then only answers later than the truth.
type Growth struct{ steps []step }

type step struct {
	value uint64
	at    time.Time
}

// Note takes the number's value at some moment.
func (g *Growth) Note(value uint64, now time.Time) {
	if g.steps = append(g.steps, step{value, now}); len(g.steps) < maxSteps {
		return
	}
	var kept []step
	for i, s := range slices.Backward(g.steps) { // Steps that drift would blur anyway become one.
		if len(kept) == 0 || i == 0 || kept[len(kept)-1].at.Sub(g.steps[i-1].at) > max(now.Sub(s.at)/(2*worstDrift), 100*time.Millisecond) {
			kept = append(kept, s)
		}
	}
	slices.Reverse(kept)
	g.steps = kept
}

// Reached returns a moment by which it had reached a value, or zero.
func (g *Growth) Reached(value uint64) time.Time {
	if i, _ := slices.BinarySearchFunc(g.steps, value, func(s step, value uint64) int { return cmp.Compare(s.value, value) }); i < len(g.steps) {
		return g.steps[i].at
	}
	return time.Time{}
}
