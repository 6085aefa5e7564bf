package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Without hosts there are no votes and no dates. A version that the remover lacked is in time all the same if:
//
//  1. a writer who stays tells the remover's device in person when it got the version, by its own stopwatch; and
//  2. that was surely before the cut was made, counting back from this meeting of the two, or on from their last one before the cut.
//
// The stopwatches are in moments.go. No setting of a clock makes a late version early.

// testimony is a witness's word under rule 1. On the device that hears it, came is when it did.
type testimony struct {
	protocol.Witnessed
	came clocks.Moment
}

// witness makes receipts with no date for the versions and vouches that came before their author's cut, and are still needed.
func (sc *scope) witness() {
	s, deadlinesOf := sc.s, deadlines()
	if !s.hostless() || !sc.held || sc.vouchLevel() != authority.Write {
		return
	}
	for _, e := range sc.entries {
		if e.signer.live || e.own() || s.evidence.witnessed[e.id] || len(e.unproven()) == 0 {
			continue
		}
		if held, known := s.moments.grown.Reached(uint64(e.ref)); known && len(deadlinesOf(e)) > 0 && cameBefore(e, deadlinesOf(e)) {
			put(&s.evidence.witnessed, e.id, true)
			s.evidence.add(&datedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, []item.ID{e.id}), signer: s.n.self, at: s.n.clock(),
				testimony: &testimony{Witnessed: protocol.Witnessed{Scope: sc.id, Held: held}}, due: true, spare: true})
			s.reroute()
		}
	}
}

// testify returns what goes with a receipt that this node shows now, if it is its word under rule 1.
func (s *space) testify(r *datedReceipt) *protocol.Witnessed {
	if r.testimony == nil || r.signer != s.n.self {
		return nil
	}
	return &protocol.Witnessed{Scope: r.testimony.Scope, Held: r.testimony.Held, Sent: s.moment()}
}

// hearsEvidence reports whether this node is a judge, or without hosts has made a cut.
func (s *space) hearsEvidence() bool { return s.judges() || s.hostless() && len(s.moments.made) > 0 }

// removers returns the devices that this one's word is for, until its version has a vouch or has been reviewed.
func (ev *evidence) removers(r *datedReceipt) (devices []identity.DeviceID) {
	s := ev.space
	if !s.hostless() || r.signer != s.n.self || r.testimony == nil {
		return nil
	}
	for _, e := range ev.unsettled(r) {
		for _, cut := range e.scope.firstCuts(e.signer) {
			devices = append(devices, remove(s.makersOf(s.graph.Record(cut)), s.n.self)...)
		}
	}
	return devices
}

// callRemovers keeps channels to them all.
func (ev *evidence) callRemovers() {
	if len(ev.witnessed) == 0 {
		return
	}
	for _, r := range ev.list {
		for _, device := range ev.removers(r) {
			ev.space.routes.reach(device, protocol.Quiet, otherBackoff)
		}
	}
}

// witnessedBefore applies both rules.
func (sc *scope) witnessedBefore(r *datedReceipt, d deadline) bool {
	s, said := sc.s, r.testimony
	made, known := s.madeHere(d.cut)
	if !known || !d.hostless || said == nil || r.signer == s.n.self || s.graph.DeviceLevel(r.signer, sc.id) < authority.Write {
		return false
	}
	return clocks.Meeting{Sent: said.Sent, Came: said.came}.ShowsLookingBack(said.Held, made.Moment) ||
		slices.ContainsFunc(s.moments.met[r.signer], func(m storedMeeting) bool { return m.ref < made.ref && m.ShowsLookingAhead(said.Held, made.Moment) })
}
