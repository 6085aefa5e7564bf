package history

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
func (sc *Scope) ownersDevices() []identity.DeviceID {
	s := sc.Space
	return slices.DeleteFunc(slices.Clone(s.auth.Graph().Members()), func(d identity.DeviceID) bool { return !s.auth.Graph().IsOwner(d) || !s.auth.Holds(d, sc) })
}

// Hostless reports whether the space has no host that votes.
func (s *Space) Hostless() bool { return s.auth.Voters().Len() == 0 }

// judges reports whether other peers act on this node's word about an erasure, or about the work of a writer who was revoked.
func (s *Space) judges() bool {
	return s.auth.Host() || s.Hostless() && s.auth.Graph().IsOwner(s.n.self)
}

func byOwner(report *Entry) bool {
	return report.Scope.Space.auth.Graph().IsOwner(report.Signer.Device)
}

func (o *Order) agreedBy(device identity.DeviceID) bool {
	return device == o.Entry.Signer.Device || o.hasConsentOf(device)
}

// consent is what a Consent says of one erasure. One that releases a led order has no date.
type consent struct {
	by identity.DeviceID
	at time.Time
}

func (o *Order) consents() []consent { return o.Entry.Scope.Erasures.consents[o.Entry.ID] }

func (o *Order) hasConsentOf(device identity.DeviceID) bool {
	return slices.ContainsFunc(o.consents(), func(c consent) bool { return c.by == device })
}

// agreedByOwners reports whether all the owners' devices agree to an order that this node finds backed.
func (o *Order) agreedByOwners() bool {
	sc := o.Entry.Scope
	all := sc.ownersDevices()
	silent := slices.DeleteFunc(slices.Clone(all), func(d identity.DeviceID) bool { return d == sc.Space.n.self || o.agreedBy(d) })
	return o.reportedBy(byOwner) || len(silent) == 0 || o.Extent == item.Thinned && len(silent) < len(all)
}

// hidesForOwners reports whether another device's order puts its targets out of sight here, while some owner's device has yet to agree.
func (o *Order) hidesForOwners() bool {
	sc := o.Entry.Scope
	return sc.Space.Hostless() && slices.ContainsFunc(sc.ownersDevices(), o.agreedBy) || o.agreedInTime()
}

// owesConsent is also true of another admin's device once the order hides there, so that a removal by that admin does not undo it.
func (o *Order) owesConsent() bool {
	sc := o.Entry.Scope
	s := sc.Space
	if s.auth.Host() || !o.leftToOwners() || o.Stage >= Enacted || o.Extent == item.Thinned || o.Extent == item.Missing || o.agreedBy(s.n.self) && !o.owesDate() {
		return false
	}
	return (s.auth.Graph().IsOwner(s.n.self) || o.Stage == Hidden && s.auth.Graph().DeviceLevel(s.n.self, sc.ID) == authority.Admin && len(o.revocations()) == 0) &&
		o.backed() && !o.opposed() && (o.byAdmin() || !o.awaitsOwnWord() || o.isWithinReach())
}

// awaitsOwnWord reports whether this node may still refuse the order. A consent is final, since another device may have acted on it.
func (o *Order) awaitsOwnWord() bool {
	s := o.Entry.Scope.Space
	return s.auth.Host() || s.judges() && !o.agreedBy(s.n.self)
}

// isWithinReach reports whether all that bears on a writer's order has been read, and shows no overreach. Its fellows go by their head.
func (o *Order) isWithinReach() bool {
	if o.head() != o {
		return true
	}
	_, complete := o.fellows()
	return complete && o.reach == noReach && o.harm() != overreach
}

// owesDate reports whether this device's consent has no date, like those of release 0.6.0, and one would still be in time.
func (o *Order) owesDate() bool {
	self := o.Entry.Scope.Space.n.self
	return o.hasConsentOf(self) && o.signerHasRight() && !slices.ContainsFunc(o.consents(), func(c consent) bool { return c.by == self && !c.at.IsZero() })
}
