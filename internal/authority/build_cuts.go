package authority

import (
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// Revoke cuts one grant. With keepInvitees, the live grants issued under it stay.
func (g *Graph) Revoke(signer *identity.Device, id RecordID, keepInvitees bool) (*Record, error) {
	d, err := g.draftRevoke(signer, id, keepInvitees)
	if err != nil {
		return nil, err
	}
	return d.Sign(signer)
}

func (g *Graph) draftRevoke(signer *identity.Device, id RecordID, keepInvitees bool) (Draft, error) {
	d, e, err := g.draft(KindRevoke, signer)
	if err != nil {
		return Draft{}, err
	}
	x := lookup[grant](g, id)
	if x == nil {
		return Draft{}, fmt.Errorf("grant %s: %w", id, ErrNotFound)
	}
	via, ok := g.viaForOwnCut(e, x)
	if !ok {
		return Draft{}, forbidden("only an owner, someone up the grant's chain, or for read and write an admin, can revoke it")
	}
	d.Target, d.Via, d.Keep, d.Heritable = id, via.id(), slices.Concat(g.adoptedBelow(e, x), g.teamBelow(x), g.seatedBelow(x)), true
	if keepInvitees {
		d.Keep = slices.Concat(d.Keep, survivors(x), g.carriedOn(x))
	}
	return d, nil
}

// viaForCut picks the authority for e to cut x with (rule 3).
func viaForCut(e *enrolment, x *grant) (*grant, bool) {
	if e.acting(nil).mayCut(x) {
		return nil, true
	}
	return chooseVia(e.person, func(via *grant) bool { return e.acting(via).mayCut(x) })
}

// viaForOwnCut is viaForCut that also lets someone whose terms have changed cut those whom they had let in (rule 26).
func (g *Graph) viaForOwnCut(e *enrolment, x *grant) (*grant, bool) {
	via, ok := viaForCut(e, x)
	for above := x.via; !ok && above != nil; above = above.via {
		if above.to == e.person && g.keepsItsSay(above) {
			return above, true
		}
	}
	return via, ok
}

// survivors returns the children of x that are live, or have live grants below.
func survivors(x *grant) (ids []RecordID) {
	for child := x.child; child != nil; child = child.sibling {
		if child.state != deadWithRest {
			ids = append(ids, child.record.id)
		}
	}
	return ids
}

// Remove cuts every grant to an audience, on a scope and below, that the signer
// can reach. For a person that takes one remove for each authority that the
// signer needs, and also beats grants not yet seen; for a scope, one revoke for
// each grant. With keepInvitees, the live grants issued under them stay. Without
// it, those that an earlier cut kept go too, unless they were kept from the signer.
//
// It returns ErrNotFound if there is nothing to cut, and ErrForbidden if the
// signer can cut none of it. The audience may keep access by other routes: see
// Preview and Remaining.
func (g *Graph) Remove(signer *identity.Device, who Audience, from ScopeID, keepInvitees bool) ([]*Record, error) {
	d, e, err := g.draft(KindRemove, signer)
	if err != nil {
		return nil, err
	}
	s, err := g.grantableScope(from)
	if err != nil {
		return nil, err
	}
	if slices.Contains(g.owners, who.Person) { // Rule 1.
		return nil, forbidden("an owner cannot be revoked; it takes a change of owners")
	}
	var grants []*grant
	for _, x := range g.grantsTo(who) {
		if !x.scope.within(s) {
			continue
		}
		// A remove touches dead grants too, and so reaches what earlier cuts kept.
		below, kept := survivors(x), slices.Concat(g.adoptedBelow(e, x), g.teamBelow(x), g.seatedBelow(x))
		if keepInvitees {
			kept = append(kept, below...)
		}
		d.Keep = append(d.Keep, kept...)
		if x.live() || !keepInvitees && slices.ContainsFunc(below, func(id RecordID) bool { return !slices.Contains(kept, id) }) {
			grants = append(grants, x)
		}
	}
	if len(grants) == 0 {
		return nil, fmt.Errorf("%w: no live grant to them on that scope or below", ErrNotFound)
	}
	b := batch{g: g}
	if who.Scope == (ScopeID{}) {
		d.Person, d.Scope, d.Heritable = who.Person, from, true
		b.removePerson(d, signer, e, grants)
	} else {
		for _, x := range grants {
			if revoke, err := g.draftRevoke(signer, x.record.id, false); err == nil {
				b.add(revoke, signer)
			}
		}
	}
	if len(b.records) == 0 {
		return nil, forbidden("their access does not come through you; ask an owner, or whoever granted it")
	}
	return b.result()
}

func (b *batch) removePerson(d Draft, signer *identity.Device, cutter *enrolment, grants []*grant) {
	var vias []*grant
	for _, x := range grants {
		if slices.ContainsFunc(vias, func(via *grant) bool { return cutter.acting(via).mayCut(x) }) {
			continue
		}
		if via, ok := b.g.viaForOwnCut(cutter, x); ok {
			vias = append(vias, via)
		}
	}
	for _, via := range vias {
		d.Via = via.id()
		b.add(d, signer)
	}
}

// grantsTo returns a fresh slice of all the grants to an audience.
func (g *Graph) grantsTo(who Audience) (grants []*grant) {
	if p := g.people[who.Person]; p != nil {
		return slices.Clone(p.grants)
	}
	for _, s := range g.scopes {
		for _, t := range s.feeders {
			if t.from.id == who.Scope {
				grants = append(grants, t.grants...)
			}
		}
	}
	return grants
}

// Retire ends the device that a notice names, the devices below it, and all the
// grants that they signed except keep and the adopted ones. SignedBy lists those for review.
// The signer is that device, one above it, its person's recovery key, or an agent
// that the notice names, and need not be enrolled.
func (g *Graph) Retire(signer Signer, notice identity.Retirement, keep []RecordID) (*Record, error) {
	if key := signer.SigningKey(); !notice.Chain().Answers(key) && !notice.Names(key) {
		return nil, forbidden("%w", identity.ErrCannotRetire)
	}
	for _, id := range keep {
		if lookup[grant](g, id) == nil {
			return nil, fmt.Errorf("grant %s: %w", id, ErrNotFound)
		}
	}
	keep = slices.Clone(keep)
	for _, x := range g.issuedUnder(notice.Device()) {
		if g.adopted(x, notice.Device()) {
			keep = append(keep, x.record.id)
		}
	}
	return Draft{Kind: KindRetire, Space: g.space, Seen: g.seen(), Notice: &notice, Keep: keep, Heritable: true}.Sign(signer)
}

// Exclude ends a device, and those below it, in this space only, and keeps all that they
// granted. The signer is that device, one above it, or its person's recovery key.
func (g *Graph) Exclude(signer Signer, device identity.Chain) (*Record, error) {
	if !device.Answers(signer.SigningKey()) {
		return nil, forbidden("%w", identity.ErrCannotRetire)
	}
	d := Draft{Kind: KindRetire, Space: g.space, Seen: g.seen(), Chain: device, Heritable: true}
	for _, x := range g.issuedUnder(device.Device()) {
		if x.state != deadWithRest || g.adopted(x, device.Device()) {
			d.Keep = append(d.Keep, x.record.id)
		}
	}
	return d.Sign(signer)
}

// SignedBy returns the grants that retiring a device would put at stake: those
// that it or a device below it signed, that no cut has adopted, and that are live
// or have live grants kept below them.
func (g *Graph) SignedBy(id identity.DeviceID) []Grant {
	return g.describeAll(slices.DeleteFunc(g.issuedUnder(id), func(x *grant) bool { return x.state == deadWithRest || g.adopted(x, id) }))
}

// issuedUnder returns a fresh slice of the grants that a device, or one below it, signed.
func (g *Graph) issuedUnder(id identity.DeviceID) (grants []*grant) {
	if d := g.devices[id].device; d != nil {
		for _, e := range d.below {
			grants = append(grants, e.issued...)
		}
	}
	return grants
}
