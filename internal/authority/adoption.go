package authority

import (
	"iter"
	"slices"

	"harborline/internal/identity"
)

// Anyone may give up their own grant, dead or not, and retire their own device. Neither names a right that
// a cut could end, and both can reach the people whom the signer let in. A cut that keeps such a person's grant, and leaves
// its issuer without the right to make it, adopts it. The issuer has no more say over it, so those records can be late too.

// adopters yields the cuts that adopt x. A thief must not shelter an accomplice so, or make the retirement of
// their device late. So a succession that has a rival adopts nothing, nor does a cut by a device that is being retired.
func (g *Graph) adopters(x *grant, retired identity.DeviceID) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		issuer := x.signer.person
		keepers := g.unseaters(issuer, x.record)
		switch {
		case x.record.ByHosts(), x.via != nil && x.via.live():
			return
		case x.via != nil:
			keepers = g.touching(x.via)
		}
		for c := range keepers {
			doubtful := c.term != nil && g.contested(c.term) || c.signer != nil && c.signer.chain.Contains(retired)
			if !doubtful && g.spares(c, x) && !g.mayIssueIn(g.pastOf(c.at), issuer, x.scope, x.level, x.to == nil) && !yield(c) {
				return
			}
		}
	}
}

// mayIssueIn reports whether the records in v alone let p make a grant.
func (g *Graph) mayIssueIn(v view, p *person, on *scope, level Level, toScope bool) bool {
	return p.ownerIn(v) || slices.ContainsFunc(p.grants, func(x *grant) bool { return x.canIssue(on, level, toScope) && v.has(x.at) && !g.deadIn(x, v) })
}

func (g *Graph) adopted(x *grant, retired identity.DeviceID) bool {
	for range g.adopters(x, retired) {
		return true
	}
	return false
}

// adoptedBelow returns the children of x that a cut of it by e must keep.
func (g *Graph) adoptedBelow(e *enrolment, x *grant) (ids []RecordID) {
	for child := x.child; child != nil && e.person == x.to && !e.person.owner(); child = child.sibling {
		if g.adopted(child, identity.DeviceID{}) {
			ids = append(ids, child.record.id)
		}
	}
	return ids
}

// adoptionsAgainst yields the cuts that adopt what a record would take from its signer's own invitees. The record need not be held.
func (g *Graph) adoptionsAgainst(r *Record) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for _, x := range g.ownInviteesCutBy(r) {
			for c := range g.adopters(x, r.Chain().Device()) {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// ownInviteesCutBy returns the grants that a signed retire does not keep, or that someone who is no owner
// does not keep as they give up their own.
func (g *Graph) ownInviteesCutBy(r *Record) (grants []*grant) {
	switch {
	case r.kind == KindRetire && !r.relayed():
		grants = g.issuedUnder(r.Chain().Device())
	case r.kind == KindRevoke || r.kind == KindRemove:
		c := lookup[cut](g, r.id)
		if c == nil {
			c, _ = g.resolveCut(r, g.linksOf(r)) // One that cannot be added cuts nothing.
		}
		if c == nil || c.owner {
			return nil
		}
		p := c.signer.person
		if r.Person() != p.id && (c.target == nil || c.target.to != p) {
			return nil
		}
		for _, own := range p.grants {
			for child := own.child; child != nil && (own == c.target || c.target == nil && g.aimsAt(c, own)); child = child.sibling {
				grants = append(grants, child)
			}
		}
	}
	return slices.DeleteFunc(grants, func(x *grant) bool { return r.list().contains(x.record.id) })
}

// LateOnlyByAdoption reports whether a record is late by another for no reason but that the other adopts a grant that it would end.
func (g *Graph) LateOnlyByAdoption(r *Record, ender RecordID) bool {
	isEnder := func(c *cut) bool { return c.record.id == ender }
	return slices.ContainsFunc(slices.Collect(g.adoptionsAgainst(r)), isEnder) && !slices.ContainsFunc(slices.Collect(g.endersOfRight(r)), isEnder)
}
