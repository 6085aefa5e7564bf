package replicate

import (
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/proofs"
)

// inheritProof takes over the last process's proof, if it left one.
func (sg *standing) inheritProof() {
	s := sg.space
	if s.graph == nil {
		return
	}
	for _, fellow := range append(s.pending.voters().All(), identity.DeviceID{}) {
		if s.n.proofs.Had(proofs.Proof{Space: s.id, LeftWith: fellow}) {
			s.fresh.Inherit(freshness.Legacy{LeftWith: fellow})
		}
	}
}

// keepProof leaves the proof to the next process, unless that would lack a record which this one has seen.
func (sg *standing) keepProof() {
	s := sg.space
	n, d := s.n, &s.n.disk
	legacy, some := s.fresh.Legacy()
	if !some || d.lacksRecords() {
		n.proofs.Drop(s.id)
		return
	}
	if !n.proofs.Holds(s.id) && n.cfg.Memory != nil {
		d.wantSync()
	}
	n.proofs.Hold(proofs.Proof{Space: s.id, LeftWith: legacy.LeftWith}, uint64(d.last))
}
