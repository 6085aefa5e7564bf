package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A team's leads do not decide who is in a space against its admins, and their devices decide nothing at all.
// So whatever comes through a team asks here first. No rule reads any of this: it says what an honest device signs.

// aimedAt returns the cuts that took something on a scope from a person by name: a removal, a revoke and so a lowering,
// or a change of owners. A suspension goes by its number instead, and a team's own revoke says nothing against anyone.
func aimedAt(p *person, on *scope) (cuts []*cut) {
	for _, s := range p.seats {
		cuts = slices.AppendSeq(cuts, s.cuts)
	}
	for _, c := range p.removes {
		if c.record.Suspension() == nil && on.within(c.scope) {
			cuts = append(cuts, c)
		}
	}
	for _, x := range p.grants {
		for c := x.revoke; c != nil && x.gives(on, Read); c = c.earlier {
			if !c.byDate() && !c.record.isTeamsOwn() {
				cuts = append(cuts, c)
			}
		}
	}
	return cuts
}

// isPutOut reports whether some terms would give a person what a cut that counts took from them, and they have not been given by name since.
func (g *Graph) isPutOut(t Terms, counts func(*cut) bool) bool {
	p, on := g.people[t.To.Person], g.scope(t.Scope)
	if p == nil || on == nil || p.owner() || !slices.ContainsFunc(aimedAt(p, on), counts) {
		return false
	}
	return !slices.ContainsFunc(p.grants, func(y *grant) bool { return y.live() && !y.ofTeam() && y.gives(on, Read) && y.terms().Covers(t) })
}

// IsPutOut reports whether a grant that a person gets for being in a team would undo what was taken from them by name, however long ago.
func (g *Graph) IsPutOut(t Terms) bool { return g.isPutOut(t, func(*cut) bool { return true }) }

// checkLead refuses a grant that rests on a lead's, and would undo what an admin did.
func (g *Graph) checkLead(via *grant, t Terms) error {
	if len(g.teams) == 0 {
		return nil
	}
	for via != nil && !via.leads(via) {
		via = via.via
	}
	byAdmin := func(c *cut) bool {
		return c.term != nil || c.signer.person.id != t.To.Person && (c.owner || c.via != nil && c.via.level == Admin)
	}
	if via != nil && g.isPutOut(t, byAdmin) {
		return forbidden("an admin has taken that access from them, and a team's lead cannot give it back; ask an admin or an owner")
	}
	return nil
}

// WithinTeam returns new terms for a person. If they lower what only a team gave, they are marked so as to end with the place in it.
func (g *Graph) WithinTeam(signer identity.Chain, t Terms) Terms {
	e, p := g.enrolmentOf(signer), g.people[t.To.Person]
	if e == nil || p == nil || p == e.person || t.Team != (TeamID{}) || !t.Level.ordinary() {
		return t
	}
	marked := t
	for _, x := range g.oldestFirst(p.grants) {
		if !x.live() || x.scope.id != t.Scope {
			continue
		} else if !x.ofTeam() || x.record.Team() == g.space.Team() {
			return t
		}
		_, mayCut := viaForCut(e, x)
		if mayCut && !t.Covers(x.ownTerms()) && (x.canShare || !t.CanShare) {
			marked.Team, marked.Nonce = x.record.Team(), x.record.Nonce()
		}
	}
	return marked
}
