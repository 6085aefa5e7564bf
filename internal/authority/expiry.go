package authority

import (
	"cmp"
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// A grant may have an end date. No rule reads the date, so answers need no clock:
// it only lets the hosts revoke the grant (rule 3), which an honest one does when the time comes.

// EndDate is a time in Unix seconds, or zero for none.
type EndDate uint64

// maxEndDate is the last second of the year 9999.
const maxEndDate EndDate = 253402300799

// Until returns a grant's end date.
func (r *Record) Until() EndDate {
	if r.fields&hasUntil == 0 {
		return 0
	}
	return r.rare.until
}

// mayRevoke is mayCut for a revoke, which a host may sign of a grant that has an end date or has been given one.
// known gives the revoke's past.
func (g *Graph) mayRevoke(a actor, x *grant, known func() view) bool {
	return a.mayCut(x) || a.via != nil && a.via.level == Hold && (x.record.Until() != 0 || g.datedSince(x, known()) || g.outlivedItsTerms(x, known()))
}

// replacedIn reports whether v has a replacement of x, void or not.
func (g *Graph) replacedIn(x *grant, v view) bool {
	return v.hasAny(slices.Values(g.newTerms.replacements[x]))
}

// outlivedItsTerms reports whether the records in v replace x, and leave its audience no grant on its scope (rule 3).
func (g *Graph) outlivedItsTerms(x *grant, v view) bool {
	return g.replacedIn(x, v) && !slices.ContainsFunc(x.tally.grants, func(y *grant) bool { return v.has(y.at) && !g.deadIn(y, v) })
}

// datedSince reports whether the records in v kill x, and have a later grant with an end date, to the same audience
// on the same scope, from someone who may cut x (rule 3).
func (g *Graph) datedSince(x *grant, v view) bool {
	return g.deadIn(x, v) && g.givenADate(x, v)
}

// endDate returns the earliest of the end dates of x and its ancestors.
func (x *grant) endDate() (first EndDate) {
	for ; x != nil; x = x.via {
		first = earliest(first, x.record.Until())
	}
	return first
}

// Expire revokes a grant that has an end date, or one whose heir it is, with all below it, even what an earlier
// cut kept. It returns nil once none of that is live. The caller has looked at the clock, and at [Graph.Heir].
func (g *Graph) Expire(signer *identity.Device, id RecordID) (*Record, error) {
	dated := lookup[grant](g, id)
	if dated == nil || dated.record.Until() == 0 {
		return nil, fmt.Errorf("a grant with an end date, %s: %w", id, ErrNotFound)
	}
	x := g.latest(dated.tally, func(x *grant) bool {
		return x == dated && x.live() && !g.ledToASeat(x) ||
			g.shelters(x) && (x == dated || g.heir(x) == dated && (x.record.Until() != 0 || g.datedSince(x, g.everything())))
	})
	if x = cmp.Or(x, g.leftBehindBy(dated.record.Until())); x == nil {
		return nil, nil
	}
	d, e, err := g.draft(KindRevoke, signer)
	if err != nil {
		return nil, err
	}
	via, ok := chooseVia(e.person, func(via *grant) bool { return g.mayRevoke(e.acting(via), x, g.everything) })
	if !ok {
		return nil, forbidden("only a host, or someone who may revoke a grant, can end it")
	}
	d.Target, d.Via, d.Keep, d.Heritable = x.id(), via.id(), g.seatedBelow(x), true
	return d.Sign(signer)
}

// shelters reports whether x is dead, and has grants kept below it that a date can end.
func (g *Graph) shelters(x *grant) bool {
	return x.state == dead && len(survivors(x)) > len(g.seatedBelow(x)) && !g.ledToASeat(g.heir(x))
}

// leftBehindBy returns a replaced grant with others kept below it, whose heir has ended on a date from further up its chain.
func (g *Graph) leftBehindBy(date EndDate) *grant {
	for _, c := range g.sparing {
		if x := c.target; g.shelters(x) && !g.heir(x).live() && (&calendar{g: g}).own(x) == date {
			return x
		}
	}
	return nil
}

// Overstays reports whether a device's person, or a group that they are in, has a live grant whose
// last day has come by a date, and they have no other that outlasts the date and opens the same scope.
func (g *Graph) Overstays(device identity.DeviceID, date EndDate) bool {
	due := func(x *grant) bool { last := g.lastDay(x); return last != 0 && last <= date }
	lasts := func(x *grant) bool { return x.live() && !due(x) && x.level >= Read }
	return slices.ContainsFunc(g.enrolmentsOf(device), func(e *enrolment) bool {
		p := e.person
		opens := func(s *scope) bool {
			return slices.ContainsFunc(p.grants, func(y *grant) bool { return lasts(y) && y.scope == s })
		}
		ends := func(x *grant) bool {
			if !x.live() || !due(x) || slices.ContainsFunc(p.grants, func(y *grant) bool { return lasts(y) && y.administers(x.scope) }) {
				return false
			}
			return x.level == Admin || !opens(x.scope) &&
				!slices.ContainsFunc(x.scope.feeders, func(t *tally) bool { return opens(t.from) && slices.ContainsFunc(t.grants, lasts) })
		}
		return !p.owner() && (slices.ContainsFunc(p.grants, ends) || slices.ContainsFunc(g.scopes, func(s *scope) bool {
			return slices.ContainsFunc(s.feeders, func(t *tally) bool {
				return slices.ContainsFunc(t.grants, ends) && g.personLevel(p, t.from.id, liveOnly) >= Read
			})
		}))
	})
}

// Bounds returns what limits every one of an audience's live grants on a scope: that
// it comes without history, or that it ends, and by when. With no such grant, nothing does.
func (g *Graph) Bounds(to Audience, scope ScopeID) (noHistory bool, until EndDate) {
	first := true
	for _, x := range g.grantsTo(to) {
		if x.live() && x.scope.id == scope {
			t := x.terms()
			t.Until = g.lastDay(x)
			noHistory = t.NoHistory && (first || noHistory)
			if first || t.Until == 0 || until != 0 && t.Until > until {
				until = t.Until
			}
			first = false
		}
	}
	return noHistory, until
}
