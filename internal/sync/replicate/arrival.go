package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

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

// arrivals remembers how a space's items came.
type arrivals struct {
	space *space
	// last is how the last item in the store came.
	last arrival
	// doubted are the items that have come since the lease ran out.
	doubted    []*entry
	timelyCuts []timelyCut
}

// mark stores how the next item came, unless the last one came the same way.
func (as *arrivals) mark(from *channel) error {
	s := as.space
	var how arrival
	if from != nil && !s.host && !from.host && !from.feed.fromCarrier() {
		how = direct
	}
	if from != nil && (s.host || how == direct) && !s.fresh.Serves(s.n.now) {
		how |= withoutLease
	}
	if how == as.last {
		return nil
	}
	_, err := s.n.disk.append(append(meta(tagArrival, s.id, 1), byte(how)))
	if err == nil {
		as.last = how
	}
	return err
}

func (as *arrivals) note(e *entry, how arrival) {
	if how&^e.arrival&withoutLease != 0 {
		as.doubted = append(as.doubted, e)
	}
	e.arrival |= how
}

func (as *arrivals) clearDoubts() {
	for _, e := range as.doubted {
		e.arrival &^= withoutLease
	}
	as.doubted = nil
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
	if len(s.arrivals.doubted) == 0 || len(s.arrivals.timelyCuts) >= maxTimelyCuts {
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
		s.arrivals.timelyCuts = append(s.arrivals.timelyCuts, cut)
	}
}

// vouchForTimelyCuts follows the lease's return, when the signers are known to be live or not.
func (as *arrivals) vouchForTimelyCuts() {
	for _, cut := range as.timelyCuts {
		if as.space.graph.DeviceLevel(cut.signer, cut.scope.id) >= authority.Write {
			cut.scope.vouch(slices.DeleteFunc(cut.heads, func(e *entry) bool { return e.supported || e.erased }))
		}
	}
	as.timelyCuts = nil
}
