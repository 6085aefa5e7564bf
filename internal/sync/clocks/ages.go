package clocks

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/base/flat"
)

// Two devices can order two moments with no common clock. Each has a [Stopwatch], and a message is sent before it arrives. [Chains] does that.

// Sample is what a machine's clocks read.
type Sample struct {
	// Boot names the start from which Uptime counts.
	Boot   uint64
	Uptime time.Duration
	// Wall is in Unix nanoseconds.
	Wall int64
}

// Moment is a reading of a [Stopwatch].
type Moment struct {
	// Run changes whenever time may have passed that nothing measured.
	Run Run
	// Counted has surely passed, over all runs. Missed may have passed too: the wall clock went ahead by so much more.
	Counted, Missed time.Duration
}

// MomentSize is the length of its encoding.
const MomentSize = 4 + 8 + 8

// wallSlack is how far the wall clock may gain between two samples, and be taken to have kept step.
const wallSlack = 500 * time.Millisecond

// Stopwatch counts the time that passes on one device, over restarts. No setting of a clock makes it count more than has passed.
type Stopwatch struct {
	last Sample
	now  Moment
}

// Read moves it on to a sample.
func (w *Stopwatch) Read(s Sample) Moment {
	if passed := s.Uptime - w.last.Uptime; w.now.Run == 0 || s.Boot != w.last.Boot || passed < 0 {
		w.now.Run = max(RunOf(time.Unix(0, s.Wall^int64(s.Boot))), 1)
	} else {
		w.now.Counted += passed
		if ahead := time.Duration(s.Wall-w.last.Wall) - passed; ahead > wallSlack {
			w.now.Missed += ahead
		}
	}
	w.last = s
	return w.now
}

// Last returns its latest reading.
func (w *Stopwatch) Last() Moment { return w.now }

// AppendTo encodes it.
func (w *Stopwatch) AppendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, w.last.Boot), uint64(w.last.Uptime))
	return w.now.AppendTo(binary.BigEndian.AppendUint64(b, uint64(w.last.Wall)))
}

// ReadStopwatch decodes one.
func ReadStopwatch(r *flat.Reader) Stopwatch {
	return Stopwatch{Sample{r.Uint64(), time.Duration(r.Uint64()), int64(r.Uint64())}, ReadMoment(r)}
}

// AppendTo encodes it.
func (m Moment) AppendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, uint32(m.Run)), uint64(m.Counted))
	return binary.BigEndian.AppendUint64(b, uint64(m.Missed))
}

// ReadMoment decodes one.
func ReadMoment(r *flat.Reader) Moment {
	return Moment{Run(r.Uint32()), time.Duration(r.Uint64()), time.Duration(r.Uint64())}
}

// maxSteps bounds a [Growth].
const maxSteps = 2048

// Growth remembers by when a number that only grows had reached each value. It forgets detail, and then only answers later than the truth.
type Growth struct{ steps []step }

type step struct {
	value uint64
	at    Moment
}

// Note takes the number's value at some moment, and returns the values that it has forgotten.
func (g *Growth) Note(value uint64, now Moment) (forgotten []uint64) {
	if g.steps = append(g.steps, step{value, now}); len(g.steps) < maxSteps {
		return nil
	}
	var kept []step
	for i, s := range slices.Backward(g.steps) { // Steps that drift would blur anyway become one.
		if len(kept) == 0 || i == 0 || kept[len(kept)-1].at.Counted-g.steps[i-1].at.Counted > max((now.Counted-s.at.Counted)/(2*worstDrift), 100*time.Millisecond) {
			kept = append(kept, s)
		} else {
			forgotten = append(forgotten, s.value)
		}
	}
	slices.Reverse(kept)
	g.steps = kept
	return forgotten
}

// Reached returns a moment by which it had reached a value, if it has.
func (g *Growth) Reached(value uint64) (Moment, bool) {
	if i, _ := slices.BinarySearchFunc(g.steps, value, func(s step, value uint64) int { return cmp.Compare(s.value, value) }); i < len(g.steps) {
		return g.steps[i].at, true
	}
	return Moment{}, false
}
