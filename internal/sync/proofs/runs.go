package proofs

import (
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
)

// maxOwnRuns bounds a line of processes. A peer that last met an earlier one takes that for a stranger, which costs the proofs.
const maxOwnRuns = 1024

// runs names processes, this host's and other hosts'.
type runs struct {
	// Own are those that have handed the note on, with this one last.
	Own []clocks.Run `cbor:"1,keyasint"`
	// Met has the last two of each other host's, the later one first.
	Met map[identity.DeviceID][2]clocks.Run `cbor:"2,keyasint"`
}

func (r runs) followedBy(run clocks.Run) runs {
	if r.Own = append(r.Own[max(0, len(r.Own)+1-maxOwnRuns):], run); r.Met == nil {
		r.Met = map[identity.DeviceID][2]clocks.Run{}
	}
	return r
}

// Meet follows an answer from a host's process.
func (b *Book) Meet(host identity.DeviceID, run clocks.Run) {
	if last := b.runs.Met[host][0]; last != run {
		b.runs.Met[host], b.due = [2]clocks.Run{run, last}, true
	}
}

// Met returns the last two of a host's processes that have answered.
func (b *Book) Met(host identity.DeviceID) [2]clocks.Run { return b.runs.Met[host] }

// Recognises takes what another peer has [Book.Met] of this host. It reports whether that includes
// an earlier process, and whether the last such was one of those that have handed the note on.
func (b *Book) Recognises(met [2]clocks.Run) (some, own bool) {
	last := met[0]
	if last == b.runs.Own[len(b.runs.Own)-1] {
		last = met[1]
	}
	return last != 0, slices.Contains(b.runs.Own, last)
}
