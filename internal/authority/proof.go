package authority

import (
	"slices"

	"harborline/internal/identity"
)

// Proof returns live grants that give a device a level on a scope: its person's
// own grant, then any grants to scopes that lead on from it. An owner needs none, but names
// the succession that made them one.
// Any grant proves Read or Hold on the public scope, but a device that is not a
// Member has no proof.
func (g *Graph) Proof(id identity.DeviceID, on ScopeID, want Level) ([]RecordID, bool) {
	enrolments := g.enrolmentsOf(id)
	if len(enrolments) > 1 {
		enrolments = slices.SortedFunc(slices.Values(enrolments), compareEnrolments)
	}
	for _, e := range enrolments {
		if e.dead {
			continue
		}
		if want == Hold && e.appointed() && g.HasScope(on) { // Its dismissal ends that one, and not a relay's or a reader's beside it.
			return []RecordID{g.hostGrant(e.person).record.id}, true
		}
		if path, ok := g.route(e.person, on, want); ok && e.person.owner() {
			return g.seatProof(e.person), true
		} else if ok {
			return grantIDs(path), true
		}
	}
	return nil, false
}

func grantIDs(grants []*grant) (ids []RecordID) {
	for _, x := range grants {
		ids = append(ids, x.record.id)
	}
	return ids
}

// goal restates a level on a scope in terms of the root and the groups. A nil
// scope means that any grant will do (rule 9).
func (g *Graph) goal(on ScopeID, want Level) (s *scope, level Level, ok bool) {
	switch {
	case on != g.public:
		s = g.scope(on)
		return s, max(want, Hold), s != nil && want <= Admin
	case want > Read:
		return g.root(), Admin, want <= Admin
	default:
		return nil, Hold, true
	}
}

// route returns a shortest path of live grants that gives p want on a scope.
func (g *Graph) route(p *person, on ScopeID, want Level) ([]*grant, bool) {
	s, want, ok := g.goal(on, want)
	if !ok || p.owner() {
		return nil, ok
	}
	if x := g.directGrant(p, s, want); x != nil {
		return []*grant{x}, true
	}
	if s == nil {
		return nil, false
	}
	for _, a := range g.approaches(s, want, liveOnly)[1:] {
		if x := g.directGrant(p, a.scope, a.needs(want)); x != nil {
			return g.path(x, a), true
		}
	}
	return nil, false
}

// directGrant returns a live grant to p that alone gives want on s, or nil.
func (g *Graph) directGrant(p *person, s *scope, want Level) *grant {
	if s == nil {
		var first *grant
		for _, t := range p.tallies {
			if best := t.levels[liveOnly].best(); best != None {
				first = g.older(first, g.liveAt(t, best))
			}
		}
		return first
	}
	for at := s; at != nil; at = at.parent {
		switch levels := p.levelsOn(at, liveOnly); {
		case levels.has(Admin), at == s && levels.best() >= want:
			return g.liveAt(p.tallyOn(at), levels.best())
		case want == Hold && levels.has(Hold):
			return g.liveAt(p.tallyOn(at), Hold)
		}
	}
	return nil
}

// Entitled reports whether a peer that held exactly the past of heads would
// have found the device and all the grants live, and those grants enough for
// the level. The grants may be in any order. Once the heads are held the answer
// never changes; until then it is false.
func (g *Graph) Entitled(id identity.DeviceID, on ScopeID, want Level, grants, heads []RecordID) bool {
	return g.entitled(id, on, want, grants, heads, false)
}

// SeemedEntitled is Entitled for a peer that may not have known a record to be void. What it wrote is kept, and counts for nothing.
func (g *Graph) SeemedEntitled(id identity.DeviceID, on ScopeID, want Level, grants, heads []RecordID) bool {
	return g.entitled(id, on, want, grants, heads, true)
}

func (g *Graph) entitled(id identity.DeviceID, on ScopeID, want Level, grants, heads []RecordID, despiteVoid bool) bool {
	s, want, ok := g.goal(on, want)
	past, held := g.viewOf(heads)
	if !ok || !held {
		return false
	}
	enrolments := g.enrolmentsOf(id) // early, so that its cache misses overlap the grants'
	named := make([]*grant, 0, 4)
	seating := g.terms[0]
	for _, id := range grants {
		x := lookup[grant](g, id)
		if x == nil && len(grants) == 1 {
			if c := lookup[cut](g, id); c != nil && c.term != nil && past.has(c.at) {
				seating = c.term
				break
			}
		}
		if x == nil || !past.has(x.at) || g.deadIn(x, past) && (!despiteVoid || !g.belowVoid(x) && !g.seemedFenced(x, past)) {
			return false
		}
		named = append(named, x)
	}
	for _, e := range enrolments {
		if e.liveIn(past) && (g.suffices(named, e.person, s, want) || e.person.seatedIn(seating, past)) {
			return true
		}
	}
	return false
}

// suffices is rule 8 over just the given grants.
func (g *Graph) suffices(grants []*grant, p *person, s *scope, want Level) bool {
	g.walk++
	return g.leadsTo(grants, p, s, want)
}

func (g *Graph) leadsTo(grants []*grant, p *person, s *scope, want Level) bool {
	for _, x := range grants {
		if x.to == p && (s == nil || x.gives(s, want)) {
			return true
		}
	}
	if s == nil {
		return false
	}
	s.visit = g.walk
	for _, x := range grants {
		if from := x.tally.from; from != nil && from.visit != g.walk && x.gives(s, want) && g.leadsTo(grants, p, from, max(want, Read)) {
			return true
		}
	}
	return false
}
