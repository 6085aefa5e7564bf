package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An erasure can be under way when its signer's right ends. Neither the order nor the cut has a date, so those who
// stay decide which came first. They set the date of someone's answer to the order against when they first had the cut.
//
//  1. Without hosts, an order stands once it has a dated consent. An owner's device that had the cut by then refuses it.
//     If the space gets hosts meanwhile, it is still the owners' devices that decide.
//  2. If its hosts have gone too, whoever made the cut carries it out, provided that most hosts of some time since its signing had,
//     and a member who stays had followed them before the cut. Its report then backs the order. For a signer who left, an owner's device does.
//
// A wrong clock can decide only about an order that an owner's device or most hosts had accepted while its signer seemed to have the right.

// cuts returns those that have ended the signer's right.
func (o *order) cuts() []authority.RecordID {
	sc, signer := o.entry.scope, o.entry.signer
	return sc.s.graph.CutsEnding(signer.device, sc.id, authority.Write, signer.grants)
}

// hadCutBy reports whether this node had one of them at some time, or cannot tell.
func (o *order) hadCutBy(at time.Time) bool {
	return slices.ContainsFunc(o.cuts(), func(cut authority.RecordID) bool { return !o.entry.scope.s.arrivals.atCut[cut].at.After(at) })
}

// couldSign reports whether a device has the right to give the same order now.
func (o *order) couldSign(device identity.DeviceID) bool {
	sc := o.entry.scope
	return sc.s.graph.DeviceLevel(device, sc.id) == authority.Admin && (o.Extent != item.WholeScope || sc.s.graph.IsOwner(device))
}

// agreedAt returns the date of the first consent by such a device, or zero.
func (o *order) agreedAt() (first time.Time) {
	for _, c := range o.consents() {
		if !c.at.IsZero() && o.couldSign(c.by) {
			first = earlier(first, c.at)
		}
	}
	return first
}

// agreedInTime applies rule 1.
func (o *order) agreedInTime() bool {
	return !o.agreedAt().IsZero() && !o.agreedTooLate() && !slices.ContainsFunc(o.entry.scope.ownersDevices(), o.refusedBy)
}

// leftToOwners reports whether their devices decide about the order, as consent.go says.
func (o *order) leftToOwners() bool {
	return o.entry.scope.s.hostless() || !o.agreedAt().IsZero() && !o.signerHasRight()
}

// agreedTooLate reports whether this node refuses by rule 1. No clock is asked if those who made the cuts have agreed.
func (o *order) agreedTooLate() bool {
	s, at := o.entry.scope.s, o.agreedAt()
	unaware := func(cut authority.RecordID) bool {
		by := s.graph.Record(cut).Signer()
		return !o.hasConsentOf(by) || !o.couldSign(by)
	}
	return !at.IsZero() && s.graph.IsOwner(s.n.self) && !o.hasConsentOf(s.n.self) && slices.ContainsFunc(o.cuts(), unaware) && o.hadCutBy(at)
}

// outlivesItsHosts reports whether this node carries the order out by rule 2.
func (o *order) outlivesItsHosts() bool {
	sc := o.entry.scope
	s, g := sc.s, sc.s.graph
	if o.Extent == item.Thinned || !o.couldSign(s.n.self) || !o.reaches(o.entry.signer.device) || len(o.cuts()) == 0 {
		return false
	}
	for _, cut := range o.cuts() {
		by := g.Record(cut).Signer()
		if decides := by == s.n.self || !o.couldSign(by) && g.IsOwner(s.n.self); !decides {
			return false
		}
	}
	return slices.ContainsFunc(o.formerHosts(), o.reportedByMost) && o.reportedBy(func(report *entry) bool {
		if !o.canBeDatedBy(report.signer.device) {
			return false
		}
		at := report.answeredAt()
		return !at.IsZero() && !o.hadCutBy(at)
	})
}

// canBeDatedBy reports whether a device's word on when it had the order counts. A signer who was only demoted is no witness for herself.
func (o *order) canBeDatedBy(device identity.DeviceID) bool {
	sc := o.entry.scope
	g := sc.s.graph
	return g.DeviceLevel(device, sc.id) >= authority.Read && !g.SamePerson(device, o.entry.signer.device) ||
		device != o.entry.signer.device && g.DeviceLevel(device, sc.id) >= o.level()
}

func (o *order) reportedByMost(hosts []identity.DeviceID) bool {
	done := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool {
		return !o.reportedBy(func(report *entry) bool { return report.signer.device == host })
	})
	return 2*len(done) > len(hosts)
}

// answeredAt reads the date of a report from the store. It is zero if there is none to be had.
func (e *entry) answeredAt() time.Time {
	raw, _ := e.scope.s.n.cfg.Store.ReadAt(e.ref, 0, int(e.rawSize)) // Nothing parses then.
	if it, err := item.Parse(raw); err == nil && it.ID == e.id {
		return it.AnsweredAt()
	}
	return time.Time{}
}

// answerDate returns the date for an answer that is signed now. A host's would not be believed, and a source shows nobody its clock.
func (s *space) answerDate() []byte {
	if s.host || s.n.cfg.HostsOnly && !s.hostless() {
		return nil
	}
	return item.AnswerDate(s.n.clock())
}
