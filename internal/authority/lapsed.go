package authority

import (
	"errors"
	"slices"

	"harborline/internal/identity"
)

// Disputed reports whether a held record is a late cut that still costs someone access.
// It is so until a live admin reissues what it cut, or agrees with it. A succession
// is disputed until another follows both it and its rivals.
func (g *Graph) Disputed(id RecordID) bool {
	c := lookup[cut](g, id)
	if c == nil || !g.isLate(c) {
		return false
	}
	if c.term != nil {
		return true
	}
	if g.disputed == nil {
		g.disputed = map[*cut]bool{}
		for _, late := range g.LateCuts() {
			for _, lost := range late.Lost {
				for killer := range g.killers(lookup[grant](g, lost.ID)) {
					g.disputed[killer] = true
				}
			}
		}
	}
	return g.disputed[c]
}

// AgreeToLateCuts cuts again, on the signer's own authority, what one late cut took or one void cut would take, or
// with the zero ID what all those in force did. It returns the grants that are beyond the signer as skipped.
func (g *Graph) AgreeToLateCuts(signer *identity.Device, id RecordID) (records []*Record, skipped []RecordID, err error) {
	b := batch{g: g}
	agree := func(lost []Grant) {
		agreed := map[RecordID]bool{}
		for _, x := range lost { // Parents come before their children, which fall with them.
			if agreed[x.Via] {
				agreed[x.ID] = true
				continue
			}
			switch d, refusal := g.draftRevoke(signer, x.ID, true); {
			case errors.Is(refusal, ErrForbidden):
				skipped = append(skipped, x.ID)
			case refusal != nil:
				err = refusal
			default:
				agreed[x.ID] = true
				b.add(d, signer)
			}
		}
	}
	for _, late := range g.LateCuts() {
		if id == (RecordID{}) || id == late.Cut.ID {
			agree(late.Lost)
		}
	}
	if g.supposeVoid(id, func(ended []*grant) { agree(g.describeAll(ended)) }); err != nil {
		return nil, nil, err
	}
	records, err = b.result()
	return records, skipped, err
}

// WouldEnd returns the live grants that a void revoke, remove or retire would end, were it in force.
func (g *Graph) WouldEnd(id RecordID) (lost []Grant) {
	g.supposeVoid(id, func(ended []*grant) { lost = g.describeAll(ended) })
	for i := range lost {
		lost[i].EndedBy = nil
	}
	return lost
}

// supposeVoid calls ask while a void cut is in force, with the grants that it ends.
func (g *Graph) supposeVoid(id RecordID, ask func([]*grant)) {
	if g.IsVoid(id) { // Any other kind ends no grant.
		_ = g.suppose([]*Record{g.Record(id)}, func(t *trial) { ask(slices.Collect(t.cuts[0].killed)) })
	}
}

// Moot reports whether a void record would change nothing, were it in force.
func (g *Graph) Moot(id RecordID) bool {
	r := g.Record(id)
	if !g.IsVoid(id) || r.kind == KindRetire && !g.Retired(r.Chain()) {
		return false
	}
	if r.kind == KindGrant { // A signed retire says which grants stay. The hosts appoint again if they still should.
		return r.ByHosts() || g.Reviewed(lookup[grant](g, id).signer.chain)
	}
	moot := r.kind == KindRoster
	g.supposeVoid(id, func(ended []*grant) { moot = len(ended) == 0 })
	return moot
}

// Admins returns the live devices of the owners and of the admins of the whole space, in order.
func (g *Graph) Admins() []identity.DeviceID {
	return deviceIDs(g.enrolments, func(e *enrolment) bool { return !e.dead && g.personLevel(e.person, g.space.Root(), liveOnly) == Admin })
}

// Sharers returns the live devices of all who may let others in, and so remove them, in order.
func (g *Graph) Sharers() []identity.DeviceID {
	return deviceIDs(g.enrolments, func(e *enrolment) bool {
		return e.member() && (e.person.owner() || slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.live() && (x.level == Admin || x.record.CanShare()) }))
	})
}
