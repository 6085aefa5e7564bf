// Package cost counts costly steps over a whole process, so that a simulation can hold each count to a recorded figure.
// It counts nothing until [Start] is called, and no real peer calls that: its cores would contend for the counters.
package cost

import "sync/atomic"

// Step is a kind of costly step.
type Step uint8

// The steps that cannot be seen from outside a peer.
const (
	Signing Step = iota
	Verifying
	Locking
	OpeningVersion
	steps
)

var (
	counting atomic.Bool
	counts   [steps]atomic.Uint64
)

// Start begins to count.
func Start() { counting.Store(true) }

// Count notes that the step has been taken once more.
func (s Step) Count() {
	if counting.Load() {
		counts[s].Add(1)
	}
}

// Total returns how often the step has been taken since the first Start.
func (s Step) Total() uint64 { return counts[s].Load() }
