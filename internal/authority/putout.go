package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A team's leads do not decide who is in a space against its admins, and their devices decide nothing at all.
// So whatever comes through a team asks here first. No rule reads any of this: it says what an honest device signs.

// aimedAt returns the cuts that took some terms from a person by name: a removal, a change of owners, or a revoke that left them less,
// as in a lowering. A suspension goes by its number instead, and a team's own revoke says nothing against anyone.
func (g *Graph) aimedAt(p *person, on *scope, t Terms) (cuts []*cut) {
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
			if g.takes(c, on, t) {
				cuts = append(cuts, c)
			}
		}
	}
	return cuts
}

// takes reports whether a revoke left its target's person without some terms. The last day of a grant by name is nothing against them,
// and nor is its passing. In a space without hosts, the revoke for that is signed like any other.
func (g *Graph) takes(c *cut, on *scope, t Terms) bool {
	byName := !c.target.ofTeam()
	if c.byDate() || c.record.isTeamsOwn() || byName && c.successor == nil && g.lastDay(c.target) != 0 {
		return false
	}
	return !slices.ContainsFunc(c.target.to.grants, func(y *grant) bool {
		wanted := t
		if byName && y == c.successor {
			wanted.Until = y.terms().Until
		}
		goesToo := false
		for other := y.revoke; other != nil && c.successor != nil; other = other.earlier {
			goesToo = goesToo || other.successor == c.successor
		}
		return y.covers(on, wanted) && !goesToo && g.liveInAll(y, []view{g.pastOf(c.at)})
	})
}

func (x *grant) covers(on *scope, t Terms) bool { return x.gives(on, Read) && x.terms().Covers(t) }

// isPutOut reports whether some terms would give a person what a cut that counts took from them, and more than they have now by name or by the same team.
func (g *Graph) isPutOut(t Terms, counts func(*cut) bool) bool {
	p, on := g.people[t.To.Person], g.scope(t.Scope)
	if p == nil || on == nil || p.owner() || !slices.ContainsFunc(g.aimedAt(p, on, t), counts) {
		return false
	}
	return !slices.ContainsFunc(p.grants, func(y *grant) bool { return y.live() && (!y.ofTeam() || y.record.Team() == t.Team) && y.covers(on, t) })
}

// IsPutOut reports whether a grant that a person gets for being in a team would undo what was taken from them by name, however long ago.
func (g *Graph) IsPutOut(t Terms) bool { return g.isPutOut(t, func(*cut) bool { return true }) }

// mostAllowed returns as much of a team's terms as a person may be given. Someone who was given less keeps that when their place changes.
func (g *Graph) mostAllowed(t Terms) (_ Terms, ok bool) {
	asMember := t
	asMember.CanShare = false
	choices := []Terms{t, asMember}
	for _, y := range g.oldestFirst(g.grantsTo(t.To)) {
		if less := t; y.live() && y.record.Team() == t.Team && y.scope.id == t.Scope {
			less.Level, less.CanShare, less.NoHistory, less.Until = min(t.Level, y.level), t.CanShare && y.canShare, y.noHistory, y.terms().Until
			choices = append(choices, less)
		}
	}
	at := slices.IndexFunc(choices, func(choice Terms) bool { return !g.IsPutOut(choice) })
	return choices[max(at, 0)], at >= 0
}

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

// WithinTeam returns new terms for a person. If they only lower what one team alone gave, they are marked so as to end with the place in it.
func (g *Graph) WithinTeam(signer identity.Chain, t Terms) Terms {
	e, p := g.enrolmentOf(signer), g.people[t.To.Person]
	if e == nil || p == nil || p == e.person || t.Team != (TeamID{}) || !t.Level.ordinary() {
		return t
	}
	marked, team := t, TeamID{}
	for _, x := range g.oldestFirst(p.grants) {
		if !x.live() || x.scope.id != t.Scope {
			continue
		} else if !x.ofTeam() || x.record.Team() == g.space.Team() || team != (TeamID{}) && team != x.record.Team() {
			return t
		}
		team = x.record.Team()
		_, mayCut := viaForCut(e, x)
		if mayCut && !t.Covers(x.ownTerms()) && x.ownTerms().Covers(t) {
			marked.Team, marked.Nonce = x.record.Team(), x.record.Nonce()
		}
	}
	return marked
}
