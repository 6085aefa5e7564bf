package authority

import "slices"

// A member can be made an owner while one of their devices is offline. What that device goes on doing by the old grant is theirs by right.

// promotes reports whether s made its holder an owner, under rule set 5, while x was live.
func (g *Graph) promotes(s *seat, x *grant) bool {
	return !s.term.void && slices.ContainsFunc(s.term.cuts, func(c *cut) bool {
		known := g.pastOf(c.at)
		return c.record.Rules() != 0 && known.has(x.at) && !g.deadIn(x, known) && !s.holder.ownerIn(g.pastOf(x.at))
	})
}

// ledToASeat reports whether x's holder was promoted so. Honest peers end x neither by a date nor with the grant above it.
func (g *Graph) ledToASeat(x *grant) bool {
	return x.to != nil && slices.ContainsFunc(x.to.seats, func(s *seat) bool { return g.promotes(s, x) })
}

// leavesASeat reports whether a cut had seen x's holder promoted, and so takes no right from them (rule 27).
func (g *Graph) leavesASeat(c *cut, x *grant) bool {
	return x.to != nil && slices.ContainsFunc(x.to.seats, func(s *seat) bool { return g.promotes(s, x) && s.liveIn(g.pastOf(c.at)) })
}

// seatAfter returns the seat that is the heir of p's route, or nil. Each cut that ended the route had seen that seat, and left it alive.
func (g *Graph) seatAfter(route []*grant, p *person) *seat {
	if len(p.seats) == 0 {
		return nil
	}
	ends, _ := g.firstKillers(route...)
	var first *seat
	for _, s := range p.seats {
		promoted := slices.ContainsFunc(route, func(x *grant) bool { return x.to == p && g.promotes(s, x) })
		if promoted && len(ends) > 0 && !slices.ContainsFunc(ends, func(past view) bool { return !s.liveIn(past) }) &&
			(first == nil || g.compareAge(g.positions[g.recordOf(s.term).id], g.positions[g.recordOf(first.term).id]) < 0) {
			first = s
		}
	}
	return first
}

// seatedBelow returns the children of x that a cut of it keeps, since they led to a seat.
func (g *Graph) seatedBelow(x *grant) (ids []RecordID) {
	for child := x.child; child != nil && len(g.terms) > 1; child = child.sibling {
		if child.live() && g.ledToASeat(child) {
			ids = append(ids, child.record.id)
		}
	}
	return ids
}
