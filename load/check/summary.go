package check

import (
	"time"

	"harborline/internal/base/codec"
)

// digestShift shortens a space's key to 40 bits.
const digestShift = 24

// Summary is one machine's contribution to the verdicts. No part that a verdict rests on is a sample.
type Summary struct {
	Machine  int `json:"machine"`
	Machines int `json:"machines"`
	// Unchecked is set if its run ended before it was judged.
	Unchecked bool `json:"unchecked,omitempty"`
	// Checks is what the machine could decide by itself.
	Checks    tally         `json:"checks"`
	Converged time.Duration `json:"converged"`
	Exposures exposures     `json:"exposures"`
	// Traces describe the cuts, on several machines.
	Traces []byte `json:"traces,omitempty"`
	// Digests describe every space, on several machines.
	Digests     []byte      `json:"digests,omitempty"`
	Whereabouts Whereabouts `json:"whereabouts,omitzero"`
	// Sequel says, on one machine, whether the versions that could not be read arrived after all.
	Sequel string `json:"sequel,omitempty"`

	spaces []spaceDigest
}

// spaceDigest is what the connected members on one machine hold of one space.
// Its sums add up the last 32 bits of keys. They find accidents, which is all
// that a run has: unlike the product's digests, they would not resist crafted sets.
type spaceDigest struct {
	_     struct{} `cbor:",toarray"`
	Space uint64
	// Members counts the connected member devices on all machines, by the
	// records here, and Here those on this machine.
	Members, Here int
	Records       uint32
	Scopes        []scopeDigest
}

// scopeDigest sums a scope's versions and parts.
type scopeDigest struct {
	_     struct{} `cbor:",toarray"`
	Scope uint32
	// Holds is set if a permitted peer on this machine is connected.
	Holds bool
	Held  uint32
	// Authored sums what this machine's peers wrote that must survive, and
	// Doubtful lists what they wrote that may or may not have reached anyone.
	Authored uint32
	Doubtful []uint32
}

func (d *scopeDigest) count(c *content, held, saved, authoredHere bool) {
	k := uint32(keyOf(c.ID))
	if held {
		d.Held += k
	}
	if authoredHere && (held || saved) {
		d.Authored += k
	} else if authoredHere {
		d.Doubtful = append(d.Doubtful, k)
	}
}

// pack encodes what Merge compares across machines.
func (s *Summary) pack() {
	s.Exposures.keepLongest(maxExposures)
	if len(s.Exposures.traces) > 0 {
		s.Traces = codec.Marshal(s.Exposures.traces)
	}
	if len(s.spaces) > 0 {
		s.Digests = codec.Marshal(s.spaces)
	}
}
