package authority

import (
	"fmt"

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

// mayRevoke is mayCut for a revoke, which a host may sign of a grant that has an end date.
func (a actor) mayRevoke(x *grant) bool {
	return a.mayCut(x) || x.record.Until() != 0 && a.via != nil && a.via.level == Hold
}

// endDate returns the earliest of the end dates of x and its ancestors.
func (x *grant) endDate() (first EndDate) {
	for ; x != nil; x = x.via {
		first = earliest(first, x.record.Until())
	}
	return first
}

// Expire revokes a grant that has an end date, with all below it, even what an
// earlier cut kept. It returns nil if none of that is live. The caller has looked at the clock, and at [Graph.Renewed].
func (g *Graph) Expire(signer *identity.Device, id RecordID) (*Record, error) {
	x := lookup[grant](g, id)
	if x == nil || x.record.Until() == 0 {
		return nil, fmt.Errorf("a grant with an end date, %s: %w", id, ErrNotFound)
	} else if !x.live() && len(survivors(x)) == 0 {
		return nil, nil
	}
	d, e, err := g.draft(KindRevoke, signer)
	if err != nil {
		return nil, err
	}
	via, ok := chooseVia(e.person, func(via *grant) bool { return e.acting(via).mayRevoke(x) })
	if !ok {
		return nil, forbidden("only a host, or someone who may revoke a grant, can end it")
	}
	d.Target, d.Via = id, via.id()
	return d.Sign(signer)
}

// Bounds returns what limits every one of an audience's live grants on a scope: that
// it comes without history, or that it ends, and by when. With no such grant, nothing does.
func (g *Graph) Bounds(to Audience, scope ScopeID) (noHistory bool, until EndDate) {
	first := true
	for _, x := range g.grantsTo(to) {
		if x.live() && x.scope.id == scope {
			t := x.terms()
			t.Until = g.endBelow(nil, x)
			noHistory = t.NoHistory && (first || noHistory)
			if first || t.Until == 0 || until != 0 && t.Until > until {
				until = t.Until
			}
			first = false
		}
	}
	return noHistory, until
}
