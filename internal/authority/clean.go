package authority

import "slices"

// Clean reports whether heads cover every cut that may have cost a scope a
// reader, so that a key made at those heads is still fit to write with. It is
// false if the scope or a head is unknown.
//
// It errs towards false. A cut counts if it touches a grant through which
// anyone, now or by a record not yet seen, could read the scope, even if all
// who are known to have used that grant still read by another.
func (g *Graph) Clean(on ScopeID, heads []RecordID) bool {
	past, held := g.viewOf(heads)
	s := g.scopeByID[on]
	if !held || s == nil {
		return held && on == g.public
	}
	var sources []*approach
	for _, c := range slices.Backward(g.cuts) {
		if c.at < past.prefix() {
			break
		}
		if past.has(c.at) {
			continue
		}
		if sources == nil {
			sources = g.approaches(s, Read, ignoringCuts)
		}
		if g.threatens(c, sources) {
			return false
		}
	}
	return true
}

// threatens reports whether c may have cost a reader to any of sources. A
// grant's descendants open no scope that it does not open itself, so the
// cascade needs no separate look.
func (g *Graph) threatens(c *cut, sources []*approach) bool {
	opens := func(x *grant) bool {
		return slices.ContainsFunc(sources, func(a *approach) bool { return x.gives(a.scope, Read) })
	}
	everRead := func(p *person) bool {
		return p != nil && slices.ContainsFunc(sources, func(a *approach) bool { return p.directLevel(a.scope, ignoringCuts) >= Read })
	}
	for x, cuts := range g.newTerms.touches {
		if slices.Contains(cuts, c) && opens(x) {
			return true
		}
	}
	switch c.record.kind {
	case KindSuccession: // Even one that drops nobody ends the seats of its rivals.
		return true
	case KindRevoke:
		return opens(c.target) && c.touched.has(0)
	case KindRemove:
		return slices.ContainsFunc(g.people[c.record.Person()].grants, func(x *grant) bool { return c.touched.has(x.index) && opens(x) })
	default:
		return everRead(g.people[c.record.Chain().Person()]) ||
			slices.ContainsFunc(g.retiredBy(c), func(e *enrolment) bool { return everRead(e.person) })
	}
}
