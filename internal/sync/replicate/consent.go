package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// In a space without hosts, the owners' devices decide about an erasure. Any one of them may be alone in knowing that its signer
// has been removed, so it is carried out only once each has agreed. From the first one's word until the last one's, it only hides.
// Their word is an item, so they need never be online together. A thinning takes only superseded saves, and one device is enough.

// ownersDevices returns those that hold the scope.
func (sc *scope) ownersDevices() []identity.DeviceID {
	s := sc.s
	return slices.DeleteFunc(slices.Clone(s.graph.Members()), func(d identity.DeviceID) bool { return !s.graph.IsOwner(d) || !s.holds(d, sc) })
}

func (s *space) hostless() bool { return s.pending.voters().Len() == 0 }

// judges reports whether other peers act on this node's word about an erasure, or about the work of a writer who was cut.
func (s *space) judges() bool { return s.host || s.hostless() && s.graph.IsOwner(s.n.self) }

func byOwner(report *entry) bool { return report.scope.s.graph.IsOwner(report.signer.device) }

func (o *order) agreedBy(device identity.DeviceID) bool {
	return device == o.entry.signer.device || o.hasConsentOf(device)
}

// consent is what a Consent says of one erasure. One that releases a led order has no date.
type consent struct {
	by identity.DeviceID
	at time.Time
}

func (o *order) consents() []consent { return o.entry.scope.erasures.consents[o.entry.id] }

func (o *order) hasConsentOf(device identity.DeviceID) bool {
	return slices.ContainsFunc(o.consents(), func(c consent) bool { return c.by == device })
}

// agreedByOwners reports whether all the owners' devices agree to an order that this node finds backed.
func (o *order) agreedByOwners() bool {
	sc := o.entry.scope
	all := sc.ownersDevices()
	silent := slices.DeleteFunc(slices.Clone(all), func(d identity.DeviceID) bool { return d == sc.s.n.self || o.agreedBy(d) })
	return o.reportedBy(byOwner) || len(silent) == 0 || o.Extent == item.Thinned && len(silent) < len(all)
}

// hidesForOwners reports whether another device's order puts its targets out of sight here, while some owner's device has yet to agree.
func (o *order) hidesForOwners() bool {
	sc := o.entry.scope
	return sc.s.hostless() && slices.ContainsFunc(sc.ownersDevices(), o.agreedBy) || o.agreedInTime()
}

// owesConsent is also true of another admin's device once the order hides there, so that a removal by that admin does not undo it.
func (o *order) owesConsent() bool {
	sc := o.entry.scope
	s := sc.s
	if s.host || !o.leftToOwners() || o.stage >= enacted || o.Extent == item.Thinned || o.Extent == item.Missing || o.agreedBy(s.n.self) && !o.owesDate() {
		return false
	}
	return (s.graph.IsOwner(s.n.self) || o.stage == hidden && s.graph.DeviceLevel(s.n.self, sc.id) == authority.Admin && len(o.cuts()) == 0) &&
		o.backed() && !o.opposed()
}

// owesDate reports whether this device's consent has no date, like those of release 0.6.0, and one would still be in time.
func (o *order) owesDate() bool {
	self := o.entry.scope.s.n.self
	return o.hasConsentOf(self) && o.signerHasRight() && !slices.ContainsFunc(o.consents(), func(c consent) bool { return c.by == self && !c.at.IsZero() })
}
