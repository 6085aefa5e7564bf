package history

import (
	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Without hosts there are no votes and no dates. A version that the remover lacked is in time all the same if:
//
//  1. a writer who stays tells the remover's device in person when it got the version, by its own stopwatch; and
//  2. that was surely before the revocation was made, by a meeting of the two, or a chain of meetings through other writers who stay.
//
// The stopwatches are in moments.go. No setting of a clock makes a late version early.

// testimony is a witness's word under rule 1. On the device that hears it, came is when it did.
type testimony struct {
	protocol.Witnessed
	came clocks.Moment
}

// witness makes receipts with no date for the versions and vouches that came before their author's revocation, and are still needed.
func (sc *Scope) witness() {
	s, deadlinesOf := sc.Space, Deadlines()
	if !s.Hostless() || !sc.Held || sc.VouchLevel() != authority.Write {
		return
	}
	for _, e := range sc.Entries {
		if e.Signer.Live || e.Own() || s.Evidence.Witnessed[e.ID] || len(e.unproven()) == 0 {
			continue
		}
		if held, known := s.Moments.grown.Reached(uint64(e.Ref)); known && len(deadlinesOf(e)) > 0 && CameBefore(e, deadlinesOf(e)) {
			collect.Put(&s.Evidence.Witnessed, e.ID, true)
			s.Evidence.add(&DatedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, []item.ID{e.ID}), Signer: s.n.self, At: s.n.process.Clock(),
				testimony: &testimony{Witnessed: protocol.Witnessed{Scope: sc.ID, Held: held}}, Due: true, Spare: true})
			sc.inquire(e.Signer)
			s.effects.Reroute()
		}
	}
}

// Testify returns what goes with a receipt that this node shows now, if it is its word under rule 1.
func (s *Space) Testify(r *DatedReceipt) *protocol.Witnessed {
	if r.testimony == nil || r.Signer != s.n.self {
		return nil
	}
	return &protocol.Witnessed{Scope: r.testimony.Scope, Held: r.testimony.Held, Sent: s.Moment()}
}

// HearsEvidence reports whether this node is a judge, or without hosts has made a revocation.
func (s *Space) HearsEvidence() bool {
	return s.judges() || s.Hostless() && len(s.Moments.Made)+len(s.n.notices) > 0
}

// Removers returns the devices that this one's word is for, until its version has a vouch or has been reviewed.
func (ev *Evidence) Removers(r *DatedReceipt) (devices []identity.DeviceID) {
	s := ev.Space
	if !s.Hostless() || r.Signer != s.n.self || r.testimony == nil {
		return nil
	}
	for _, e := range ev.Unsettled(r) {
		for _, revocation := range e.Scope.firstRevocations(e.Signer) {
			devices = append(devices, collect.Remove(s.makersOf(s.auth.Graph().Record(revocation)), s.n.self)...)
		}
	}
	return devices
}

type revocationInScope struct {
	revocation authority.RecordID
	scope      *Scope
}

// witnessedBefore applies both rules.
func (h *hearing) witnessedBefore(sc *Scope, r *DatedReceipt, d Deadline) bool {
	s, said := sc.Space, r.testimony
	made, known := s.madeHere(d.Revocation)
	if !known || !d.hostless || said == nil || r.Signer == s.n.self || s.auth.Graph().DeviceLevel(r.Signer, sc.ID) < authority.Write {
		return false
	}
	key := revocationInScope{d.Revocation, sc}
	if _, known := h.chains[key]; !known {
		collect.Put(&h.chains, key, sc.chainsTo(made.Moment))
	}
	before := h.chains[key].ShowEarlier(said.Held, clocks.Meeting{From: r.Signer, Sent: said.Sent, Came: said.came})
	if !before {
		h.doubted = append(h.doubted, r)
	}
	return before
}
