package authority

import "slices"

// Someone who is out can still sign a group. It has to be kept, since a peer that had not
// heard may have built on it. This file says which of them nobody's access rests on.

// LeftoverGroup reports whether a group's maker lost that right by a cut which had not seen it,
// and no live grant is on it, inside it or to it.
func (g *Graph) LeftoverGroup(id ScopeID) bool {
	s, at := g.scope(id), g.find(RecordID(id))
	if s == nil || s.parent == nil {
		return false
	}
	r := g.At(int(at))
	by, _ := g.authorityOf(r, g.linksOf(r)) // It was well formed.
	for ender := range g.enders(&cut{record: r, actor: by}) {
		if !g.pastOf(ender.at).has(at) {
			return !slices.ContainsFunc(g.allGrants(), func(x *grant) bool {
				return x.live() && (x.scope.within(s) || x.tally.from != nil && x.tally.from.within(s))
			})
		}
	}
	return false
}
