package authority

import (
	"slices"

	"harborline/internal/identity"
)

// An invitation's grant is signed later, with nobody present, for someone whom the inviter did not name.
// So it must undo nothing that was done meanwhile. No rule reads any of this: it says what an honest device signs.

// Offer ties a grant to the invitation that it is signed for.
type Offer struct {
	// Nonce is in the grant, so that the records show the invitation to be spent.
	Nonce [32]byte
	// Seen are the heads that the inviter held when they made it.
	Seen []RecordID
}

// Redemption returns the grant, live or dead, that a device has signed for an offer.
func (g *Graph) Redemption(device identity.DeviceID, o Offer) (Grant, bool) {
	for _, e := range g.enrolmentsOf(device) {
		if i := slices.IndexFunc(e.issued, func(x *grant) bool { return x.record.has(fieldNonce) && x.record.Nonce() == o.Nonce }); i >= 0 {
			return g.describe(e.issued[i]), true
		}
	}
	return Grant{}, false
}

// Lapsed reports whether a cut that an offer had not seen left its maker without the right to grant its terms.
// It makes no difference that they have been given the right again.
func (g *Graph) Lapsed(o Offer, maker identity.PersonID, t Terms) bool {
	p, on := g.people[maker], g.scope(t.Scope)
	if p == nil || on == nil {
		return false
	}
	seen, _ := g.viewOf(o.Seen)
	cuts := p.unseatings(seen)
	for _, x := range p.grants {
		if x.canIssue(on, t.Level, false) && !g.deadIn(x, seen) {
			cuts = slices.AppendSeq(cuts, g.killers(x))
		}
	}
	return slices.ContainsFunc(cuts, func(c *cut) bool {
		return !g.mayIssueIn(slices.Concat(seen, g.pastOf(c.at)).merged(), p, on, t.Level, false)
	})
}

// Undoes reports whether a grant on some terms would give a person back what was taken
// from them by a cut that an offer had not seen. The passing of a last day is no such cut.
func (g *Graph) Undoes(o Offer, t Terms) bool {
	p, on := g.people[t.To.Person], g.scope(t.Scope)
	if p == nil || on == nil {
		return false
	}
	seen, _ := g.viewOf(o.Seen)
	opens := func(s *scope) bool { return s == on || t.Level == Admin && s.within(on) }
	removes := func(c *cut) bool { return !seen.has(c.at) && (opens(c.scope) || on.within(c.scope)) }
	taken := func(x *grant) bool {
		closed := on.within(x.scope) && (x.level == Admin || p.levelsOn(x.scope, liveOnly) == 0)
		return (opens(x.scope) || closed) && !g.deadIn(x, seen) && slices.ContainsFunc(slices.Collect(g.killers(x)), func(c *cut) bool { return !c.byDate() })
	}
	return !p.owner() && (len(p.unseatings(seen)) > 0 || slices.ContainsFunc(p.removes, removes) || slices.ContainsFunc(p.grants, taken))
}

// unseatings returns the successions that end those of p's seats that the records in v leave.
func (p *person) unseatings(v view) (cuts []*cut) {
	for _, s := range p.seats {
		if !v.hasAny(s.cuts) {
			cuts = slices.AppendSeq(cuts, s.cuts)
		}
	}
	return cuts
}

// byDate reports whether c is a host's revoke of a grant whose last day has passed.
func (c *cut) byDate() bool {
	return c.via != nil && c.via.level == Hold && c.record.kind == KindRevoke
}
