package history

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
)

// An erasure can be under way when its signer's right ends. Neither the order nor the revocation has a date, so those who
// stay decide which came first. They set the date of someone's answer to the order against when they first had the revocation.
//
//  1. Without hosts, an order stands once it has a dated consent. An owner's device that had the revocation by then refuses it.
//     If the space gets hosts meanwhile, it is still the owners' devices that decide.
//  2. If its hosts have gone too, whoever made the revocation carries it out, provided that most hosts of some time since its signing had,
//     and a member who stays had followed them before the revocation. Its report then backs the order. For a signer who left, an owner's device does.
//
// A wrong clock can decide only about an order that an owner's device or most hosts had accepted while its signer seemed to have the right.

// revocations returns those that have ended the signer's right.
func (o *Order) revocations() []authority.RecordID {
	sc, signer := o.Entry.Scope, o.Entry.Signer
	return sc.Space.auth.Graph().CutsEnding(signer.Device, sc.ID, authority.Write, signer.Grants)
}

// hadRevocationBy reports whether this node had one of them at some time, or cannot tell.
func (o *Order) hadRevocationBy(at time.Time) bool {
	return slices.ContainsFunc(o.revocations(), func(revocation authority.RecordID) bool {
		return !o.Entry.Scope.Space.Arrivals.AtRevocation[revocation].at.After(at)
	})
}

// couldSign reports whether a device has the right to give the same order now.
func (o *Order) couldSign(device identity.DeviceID) bool {
	sc := o.Entry.Scope
	return sc.Space.auth.Graph().DeviceLevel(device, sc.ID) == authority.Admin && (o.Extent != item.WholeScope || sc.Space.auth.Graph().IsOwner(device))
}

// agreedAt returns the date of the first consent by such a device, or zero.
func (o *Order) agreedAt() (first time.Time) {
	for _, c := range o.consents() {
		if !c.at.IsZero() && o.couldSign(c.by) {
			first = pace.Earlier(first, c.at)
		}
	}
	return first
}

// agreedInTime applies rule 1.
func (o *Order) agreedInTime() bool {
	return !o.agreedAt().IsZero() && !o.agreedTooLate() && !slices.ContainsFunc(o.Entry.Scope.ownersDevices(), o.refusedBy)
}

// leftToOwners reports whether their devices decide about the order, as consent.go says.
func (o *Order) leftToOwners() bool {
	return o.Entry.Scope.Space.Hostless() || !o.agreedAt().IsZero() && !o.signerHasRight()
}

// agreedTooLate reports whether this node refuses by rule 1. No clock is asked if those who made the revocations have agreed.
func (o *Order) agreedTooLate() bool {
	s, at := o.Entry.Scope.Space, o.agreedAt()
	unaware := func(revocation authority.RecordID) bool {
		by := s.auth.Graph().Record(revocation).Signer()
		return !o.hasConsentOf(by) || !o.couldSign(by)
	}
	return !at.IsZero() && s.auth.Graph().IsOwner(s.n.self) && !o.hasConsentOf(s.n.self) && slices.ContainsFunc(o.revocations(), unaware) && o.hadRevocationBy(at)
}

// outlivesItsHosts reports whether this node carries the order out by rule 2.
func (o *Order) outlivesItsHosts() bool {
	sc := o.Entry.Scope
	s, g := sc.Space, sc.Space.auth.Graph()
	if o.Extent == item.Thinned || !o.couldSign(s.n.self) || !o.reaches(o.Entry.Signer.Device) || len(o.revocations()) == 0 {
		return false
	}
	for _, revocation := range o.revocations() {
		by := g.Record(revocation).Signer()
		if decides := by == s.n.self || !o.couldSign(by) && g.IsOwner(s.n.self); !decides {
			return false
		}
	}
	return slices.ContainsFunc(o.formerHosts(), o.reportedByMost) && o.reportedBy(func(report *Entry) bool {
		if !o.canBeDatedBy(report.Signer.Device) {
			return false
		}
		at := report.answeredAt()
		return !at.IsZero() && !o.hadRevocationBy(at)
	})
}

// canBeDatedBy reports whether a device's word on when it had the order counts. A signer who was only demoted is no witness for herself.
func (o *Order) canBeDatedBy(device identity.DeviceID) bool {
	sc := o.Entry.Scope
	g := sc.Space.auth.Graph()
	return g.DeviceLevel(device, sc.ID) >= authority.Read && !g.SamePerson(device, o.Entry.Signer.Device) ||
		device != o.Entry.Signer.Device && g.DeviceLevel(device, sc.ID) >= o.level()
}

func (o *Order) reportedByMost(hosts []identity.DeviceID) bool {
	done := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool {
		return !o.reportedBy(func(report *Entry) bool { return report.Signer.Device == host })
	})
	return 2*len(done) > len(hosts)
}

// answeredAt reads the date of a report from the store. It is zero if there is none to be had.
func (e *Entry) answeredAt() time.Time {
	raw, _ := e.Scope.Space.n.cfg.Store.ReadAt(e.Ref, 0, int(e.RawSize)) // Nothing parses then.
	if it, err := item.Parse(raw); err == nil && it.ID == e.ID {
		return it.AnsweredAt()
	}
	return time.Time{}
}

// answerDate returns the date for an answer that is signed now. A host's would not be believed, and a source shows nobody its clock.
func (s *Space) answerDate() []byte {
	if s.auth.Host() || s.n.cfg.HostsOnly && !s.Hostless() {
		return nil
	}
	return item.AnswerDate(s.n.process.Clock())
}
