package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// maxTimelyCuts bounds the cuts that a space remembers until its lease is back.
const maxTimelyCuts = 1024

// arrival is how an item came. It decides whether this node vouches for the item, should its
// author be cut: an edit that was made after the hosts knew of the cut must never become current.
type arrival uint8

const (
	// withoutLease is set if the author may already have been cut, unknown to this node.
	// It is cleared when the lease comes back, since the cut would have come first.
	withoutLease arrival = 1 << iota
	// direct is set if one device gave it to another, so that no host may have it.
	direct
)

// markArrival stores how the next item came, unless the last one came the same way.
func (s *space) markArrival(from *channel) error {
	var how arrival
	if from != nil && !s.host && !from.host && !from.fromCarrier() {
		how = direct
	}
	if from != nil && (s.host || how == direct) && !s.fresh.Serves(s.n.now) {
		how |= withoutLease
	}
	if how == s.arrival {
		return nil
	}
	_, err := s.n.append(append(meta(tagArrival, s.id, 1), byte(how)))
	if err == nil {
		s.arrival = how
	}
	return err
}

func (s *space) noteArrival(e *entry, how arrival) {
	if how&^e.arrival&withoutLease != 0 {
		s.doubted = append(s.doubted, e)
	}
	e.arrival |= how
}

func (s *space) clearDoubts() {
	for _, e := range s.doubted {
		e.arrival &^= withoutLease
	}
	s.doubted = nil
}

// timelyCut is a cut that a host with no lease heard of from its signer, as it was made. What the
// host held then was written before it. That counts only if the signer was not already cut too.
type timelyCut struct {
	scope  *scope
	signer identity.DeviceID
	// heads are the doubted versions that were current until the cut.
	heads []*entry
}

func (sc *scope) noteTimelyCut(signer identity.DeviceID) {
	s, cut := sc.s, timelyCut{scope: sc, signer: signer}
	if len(s.doubted) == 0 || len(s.timelyCuts) >= maxTimelyCuts {
		return
	}
	for _, d := range sc.documents {
		for _, e := range d.heads {
			if e.arrival&withoutLease != 0 && !sc.counts(e.signer) {
				cut.heads = append(cut.heads, e)
			}
		}
	}
	if len(cut.heads) > 0 {
		s.timelyCuts = append(s.timelyCuts, cut)
	}
}

// vouchForTimelyCuts follows the lease's return, when the signers are known to be live or not.
func (s *space) vouchForTimelyCuts() {
	for _, cut := range s.timelyCuts {
		if s.graph.DeviceLevel(cut.signer, cut.scope.id) >= authority.Write {
			cut.scope.vouch(slices.DeleteFunc(cut.heads, func(e *entry) bool { return e.supported || e.erased }))
		}
	}
	s.timelyCuts = nil
}
