package replicate

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Without hosts there are no votes and no dates. A version that the remover lacked is in time all the same if:
//
//  1. a writer who stays tells the remover's device in person for how long it has had the version; and
//  2. that is surely longer than the time since the cut was made.
//
// Each counts only the time that its own process has seen pass, so no setting of a clock bears on it.

// witness makes receipts with no date for the versions that came before their author's cut, and have no vouch.
// It leaves a cut from an earlier run alone, since a restart must change no verdict.
func (sc *scope) witness() {
	s, deadlinesOf := sc.s, deadlines()
	if !s.hostless() || !sc.held || sc.vouchLevel() != authority.Write {
		return
	}
	for _, e := range sc.entries {
		if e.signer.live || e.kind != item.Version || e.own() || s.evidence.witnessed[e.id] || len(e.unproven()) == 0 {
			continue
		}
		came, all := s.arrivals.grown.Reached(uint64(e.ref)), deadlinesOf(e)
		if !came.IsZero() && len(all) > 0 && all[0].had >= s.arrivals.atStart && cameBefore(e, all) {
			put(&s.evidence.witnessed, e.id, true)
			s.evidence.list = append(s.evidence.list, &datedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, []item.ID{e.id}),
				signer: s.n.self, at: s.n.clock(), claimed: came, due: true, spare: true})
			s.reroute()
		}
	}
}

// age returns what this node says of a receipt that it shows. For one with no date, that is its word under rule 1, or zero.
func (r *datedReceipt) age(n *Node) time.Duration {
	switch {
	case !r.Date.IsZero():
		return n.clock().Sub(r.at)
	case r.signer == n.self && !r.claimed.IsZero():
		return n.now.Sub(r.claimed)
	}
	return 0
}

// hearsEvidence reports whether this node is a judge, or without hosts has made a cut since its start.
func (s *space) hearsEvidence() bool { return s.judges() || s.hostless() && len(s.arrivals.made) > 0 }

// removers returns the devices that this one's word is for, until its version has a vouch or has been reviewed.
func (ev *evidence) removers(r *datedReceipt) (devices []identity.DeviceID) {
	s := ev.space
	if !s.hostless() || r.signer != s.n.self || r.claimed.IsZero() {
		return nil
	}
	for _, e := range ev.unsettled(r) {
		for _, cut := range e.scope.firstCuts(e.signer) {
			if by := s.graph.Record(cut).Signer(); s.graph.Membership(by) == authority.Member {
				devices = append(devices, by)
			}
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
	now, made := sc.s.n.clock(), sc.s.arrivals.made[d.cut]
	return d.hostless && !made.IsZero() && r.Date.IsZero() && !r.claimed.IsZero() &&
		sc.s.graph.DeviceLevel(r.signer, sc.id) >= authority.Write && clocks.SurelyOlder(now.Sub(r.at), now.Sub(made))
}
