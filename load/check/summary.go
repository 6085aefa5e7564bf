package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborline/internal/base/codec"
)

// digestShift shortens a space's key to 40 bits.
const digestShift = 24

// Summary is one machine's contribution to the verdicts. As JSON it takes at
// most MaxSummary bytes, and its Whereabouts more.
type Summary struct {
	Machine  int `json:"machine"`
	Machines int `json:"machines"`
	// Checks is what the machine could decide by itself.
	Checks    tally         `json:"checks"`
	Converged time.Duration `json:"converged"`
	Exposures exposures     `json:"exposures"`
	// Traces describe the cuts, on several machines.
	Traces []byte `json:"traces,omitempty"`
	// Digests describe the spaces whose shortened key ends in Sample zero bits.
	Digests []byte `json:"digests,omitempty"`
	Sample  int    `json:"sample,omitempty"`
	// Whereabouts are never sampled, since what is left out would seem lost.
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

func (d *spaceDigest) inSample(bits int) bool { return d.Space&(1<<bits-1) == 0 }

// fit packs the digests, and halves the sample of spaces until all fits.
func (s *Summary) fit() {
	defer func(kept Whereabouts) { s.Whereabouts = kept }(s.Whereabouts)
	s.Whereabouts = Whereabouts{}
	s.Exposures.keepLongest(maxExposures)
	if traces := s.Exposures.traces; len(traces) > 0 {
		if s.Traces = codec.Marshal(traces); len(s.Traces) > maxTraces {
			s.Traces = nil
			s.Checks.gap(fmt.Errorf("the %d cuts of machine %d do not fit its summary; use more machines", len(traces), s.Machine), BoundedExposure)
		}
	}
	for len(s.spaces) > 0 {
		s.Digests = codec.Marshal(s.spaces)
		if text, err := json.Marshal(s); err != nil || len(text) <= MaxSummary {
			return
		}
		s.Digests = nil
		s.Sample++
		s.spaces = slices.DeleteFunc(s.spaces, func(d spaceDigest) bool { return !d.inSample(s.Sample) || s.Sample > 64-digestShift })
	}
}
