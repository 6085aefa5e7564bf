package authority

import (
	"math/bits"

	"harborline/internal/identity"
)

// Level returns what a person may do in a scope. It does not allocate.
func (g *Graph) Level(id identity.PersonID, on ScopeID) Level {
	return g.personLevel(g.people[id], on, liveOnly)
}

// DeviceLevel returns what a device may do in a scope: what its person may,
// while it has a live device record. It allocates only when the badges grow.
func (g *Graph) DeviceLevel(id identity.DeviceID, on ScopeID) Level {
	if s := g.badgeOf(&id); s != nil {
		var room [badgeScopes]holding
		p := s.standing(&room)
		return g.levelOn(&p, on, liveOnly)
	}
	return g.deviceLevel(id, on, liveOnly)
}

// EverHeld reports whether a device could hold a scope if there were no cuts.
func (g *Graph) EverHeld(id identity.DeviceID, on ScopeID) bool {
	return g.deviceLevel(id, on, ignoringCuts) >= Hold
}

func (g *Graph) deviceLevel(id identity.DeviceID, on ScopeID, l lens) Level {
	if p := g.devices[id].actsFor; p != nil {
		return g.personLevel(p, on, l)
	}
	best := g.personLevel(nil, on, l)
	for _, e := range g.enrolmentsOf(id) {
		if !e.dead || l == ignoringCuts {
			best = max(best, g.personLevel(e.person, on, l))
		}
	}
	return best
}

// personLevel takes a nil p as someone whom no record names.
func (g *Graph) personLevel(p *person, on ScopeID, l lens) Level {
	switch {
	case p != nil:
		return g.levelOn(&p.standing, on, l)
	case on == g.public: // Rule 9.
		return Read
	default:
		return None
	}
}

func (g *Graph) levelOn(p *standing, on ScopeID, l lens) Level {
	if on == g.public { // Rule 9.
		if p.directLevel(g.root(), l) == Admin {
			return Admin
		}
		return Read
	}
	if s := g.scope(on); s != nil {
		return g.level(p, s, l)
	}
	return None
}

// level is rule 8. Grants to scopes give only read, comment or write, so the least fixed
// point is three searches, one for each.
func (g *Graph) level(p *standing, s *scope, l lens) Level {
	direct := p.directLevel(s, l)
	for want := Write; want > max(direct, Hold) && len(s.feeders) > 0; want-- {
		g.walk++
		if g.fed(p, s, want, l) {
			return want
		}
	}
	return direct
}

// directLevel is the part of rule 8 that involves no grant to a scope.
func (p *standing) directLevel(s *scope, l lens) Level {
	if p.owns&(1<<l) != 0 { // Rule 1.
		return Admin
	}
	for above := s.parent; p.everAdmin && above != nil; above = above.parent {
		if p.levelsOn(above, l).has(Admin) {
			return Admin
		}
	}
	if levels := p.levelsOn(s, l); levels != 0 {
		return levels.best()
	}
	if s.parent != nil && p.hosting(l) {
		return Hold
	}
	return None
}

// hosting reports whether p has a hold grant. Those are on the root, whose holding
// comes first.
func (p *standing) hosting(l lens) bool {
	return len(p.holdings) > 0 && p.holdings[0].levels[l].has(Hold)
}

// fed reports whether grants to scopes, each of at least want, lead to s from a
// scope where p has at least want.
func (g *Graph) fed(p *standing, s *scope, want Level, l lens) bool {
	s.visit = g.walk
	for _, t := range s.feeders {
		if t.from.visit != g.walk && t.levels[l].best() >= want &&
			(p.directLevel(t.from, l) >= want || g.fed(p, t.from, want, l)) {
			return true
		}
	}
	return false
}

// best returns the highest level in s, or None.
func (s levelSet) best() Level { return Level(bits.Len8(uint8(s >> 1))) }

// gives reports whether x, taken alone, gives its audience want on s.
func (x *grant) gives(s *scope, want Level) bool {
	return x.level >= want && (x.scope == s || (x.level == Admin || x.level == Hold) && s.within(x.scope))
}

// approach is a scope from which grants to scopes lead to another.
type approach struct {
	scope *scope
	next  *approach // one step nearer the goal; nil at the goal
	step  *tally    // the grants from scope to next.scope
}

// approaches returns goal and every scope whose members get want there, nearest
// first.
func (g *Graph) approaches(goal *scope, want Level, l lens) []*approach {
	return g.approachesBy(goal, func(t *tally) bool { return t.levels[l].best() >= want })
}

// approachesBy returns goal and every scope from which usable steps lead there, nearest first.
func (g *Graph) approachesBy(goal *scope, usable func(*tally) bool) []*approach {
	g.walk++
	goal.visit = g.walk
	found := []*approach{{scope: goal}}
	for i := 0; i < len(found); i++ {
		for _, t := range found[i].scope.feeders {
			if t.from.visit != g.walk && usable(t) {
				t.from.visit = g.walk
				found = append(found, &approach{t.from, found[i], t})
			}
		}
	}
	return found
}

// needs returns the level that a person must have at a to get want at the goal.
func (a *approach) needs(want Level) Level {
	if a.next == nil {
		return want
	}
	return max(want, Read)
}

// path returns first, a person's grant at a, and live grants from there on.
func (g *Graph) path(first *grant, a *approach) []*grant {
	path := []*grant{first}
	for ; a.next != nil; a = a.next {
		path = append(path, g.liveAt(a.step, a.step.levels[liveOnly].best()))
	}
	return path
}
