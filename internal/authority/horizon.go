package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A horizon parts a scope's keys. Whoever reads the scope only by grants that have
// the horizon in their past gets no key that was made without knowledge of it.
// It changes nobody's level, so no rule depends on it, and any member may draw one.

// horizon is a horizon record.
type horizon struct {
	record *Record
	at     position
}

func (g *Graph) resolveHorizon(r *Record, l links) (*scope, error) {
	if _, err := g.authorityOf(r, l); err != nil {
		return nil, err
	}
	s := g.scope(r.Scope())
	if s == nil {
		return nil, malformed("a horizon is of the root or a group")
	}
	return s, nil
}

func (g *Graph) addHorizon(s *scope, h horizon) {
	if g.horizons == nil {
		g.horizons = map[*scope][]horizon{}
	}
	g.horizons[s] = append(g.horizons[s], h)
}

// Horizon returns a record that draws a horizon in a scope.
func (g *Graph) Horizon(signer *identity.Device, on ScopeID) (*Record, error) {
	d, _, err := g.draft(KindHorizon, signer)
	if err == nil {
		_, err = g.grantableScope(on)
	}
	if err != nil {
		return nil, err
	}
	d.Scope = on
	return d.Sign(signer)
}

// LatestHorizons returns the horizons of a scope that no other has in its past.
func (g *Graph) LatestHorizons(on ScopeID) []*Record {
	return g.latestHorizons(on, func(horizon) bool { return false })
}

// HorizonsInUse is LatestHorizons, but passes over those that bar no reader from any key, such as one whose grant was never made.
// They are in the order of their IDs.
func (g *Graph) HorizonsInUse(on ScopeID) []*Record {
	s := g.scope(on)
	if len(g.horizons[s]) == 0 {
		return nil
	}
	readers := g.Readers(on)
	hasHistory := g.openers(s, nil, true)
	withHistory := slices.DeleteFunc(slices.Clone(readers), func(reader identity.Chain) bool { return !hasHistory(g.people[reader.Person()]) })
	inUse := g.latestHorizons(on, func(h horizon) bool {
		return g.allOpen(readers, s, []horizon{h}, false) && g.allOpen(withHistory, s, []horizon{h}, true)
	})
	slices.SortFunc(inUse, func(a, b *Record) int { return codec.CompareIDs(a.id, b.id) })
	return inUse
}

func (g *Graph) latestHorizons(on ScopeID, skip func(horizon) bool) (latest []*Record) {
	var pasts []view
	for _, h := range slices.Backward(g.horizons[g.scope(on)]) {
		if !slices.ContainsFunc(pasts, func(past view) bool { return past.has(h.at) }) && !skip(h) {
			latest, pasts = append(latest, h.record), append(pasts, g.pastOf(h.at))
		}
	}
	return latest
}

// Behind reports whether heads lack a horizon of the scope, so that a key made at them is closed to later readers.
func (g *Graph) Behind(on ScopeID, heads []RecordID) bool {
	return len(g.unknownTo(g.scope(on), heads)) > 0
}

// BehindThose reports whether heads lack a horizon of the scope that others have.
func (g *Graph) BehindThose(on ScopeID, heads, others []RecordID) bool {
	unknown := g.unknownTo(g.scope(on), heads)
	past, _ := g.viewOf(others)
	return slices.ContainsFunc(unknown, func(h horizon) bool { return past.has(h.at) })
}

func (g *Graph) unknownTo(s *scope, heads []RecordID) []horizon {
	if len(g.horizons[s]) == 0 {
		return nil
	}
	past, _ := g.viewOf(heads)
	return slices.DeleteFunc(slices.Clone(g.horizons[s]), func(h horizon) bool { return past.has(h.at) })
}

// MayOpen reports whether a device may have a key of a scope that was made at heads. With
// history, the key opens earlier versions. One route of live grants must give it read, where:
//
//  1. no grant has in its past a horizon of the scope that heads lack;
//  2. for a key to history, no grant is without history, nor is any ancestor of one.
func (g *Graph) MayOpen(id identity.DeviceID, on ScopeID, heads []RecordID, history bool) bool {
	s := g.scope(on)
	if s == nil || g.DeviceLevel(id, on) < Read {
		return false
	}
	unknown := g.unknownTo(s, heads)
	if len(unknown) == 0 && !history {
		return true
	}
	opens := g.openers(s, unknown, history)
	return slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool { return !e.dead && opens(e.person) })
}

// openers returns MayOpen as a test of people, for a key that was made without knowledge of some horizons.
func (g *Graph) openers(s *scope, unknown []horizon, history bool) func(*person) bool {
	counts := g.opening(unknown, history)
	approaches := g.approachesThrough(s, counts)
	return func(p *person) bool {
		return p != nil && (p.owner() || slices.ContainsFunc(p.grants, func(x *grant) bool { return x.leadsTo(approaches) && counts(x) }))
	}
}

// opening returns a test of whether a grant may be on the route to such a key.
func (g *Graph) opening(unknown []horizon, history bool) func(*grant) bool {
	return func(x *grant) bool {
		if !x.live() || history && x.noHistory { // 2
			return false
		}
		if len(unknown) == 0 || x.at < unknown[0].at {
			return true
		}
		past := g.pastOf(x.at)
		return !slices.ContainsFunc(unknown, func(h horizon) bool { return past.has(h.at) }) // 1
	}
}

func (g *Graph) approachesThrough(s *scope, counts func(*grant) bool) []*approach {
	return g.approachesBy(s, func(t *tally) bool { return slices.ContainsFunc(t.grants, counts) })
}

func (x *grant) leadsTo(approaches []*approach) bool {
	return slices.ContainsFunc(approaches, func(a *approach) bool { return x.gives(a.scope, Read) })
}

func (g *Graph) allOpen(readers []identity.Chain, s *scope, unknown []horizon, history bool) bool {
	opens := g.openers(s, unknown, history)
	return !slices.ContainsFunc(readers, func(reader identity.Chain) bool { return !opens(g.people[reader.Person()]) })
}

// Opening is a scope that a grant lets people read.
type Opening struct {
	Scope ScopeID
	// History is set if the grant gives earlier versions there, and Limited if it keeps them from anyone.
	History, Limited bool
	// Same is set if it is to one person, who reads there already, and neither gains nor loses earlier versions.
	Same bool
}

// Opened returns the scopes that a grant on these terms would lead to.
func (g *Graph) Opened(t Terms) (opened []Opening) {
	on := g.scope(t.Scope)
	if on == nil || t.Level < Read {
		return nil
	}
	planned, via := &grant{scope: on, level: t.Level}, lookup[grant](g, t.Via)
	withHistory := !t.NoHistory && (via == nil || !via.noHistory)
	someLimited := t.toScope() && g.scope(t.To.Scope) != nil && !g.allOpen(g.Readers(t.To.Scope), g.scope(t.To.Scope), nil, true)
	for _, s := range g.scopes {
		if !planned.leadsTo(g.approaches(s, Read, liveOnly)) {
			continue
		}
		history := withHistory && planned.leadsTo(g.approachesThrough(s, g.opening(nil, true)))
		same := !t.toScope() && g.Level(t.To.Person, s.id) >= Read && g.openers(s, nil, true)(g.people[t.To.Person]) == history
		opened = append(opened, Opening{s.id, history, !history || someLimited, same})
	}
	return opened
}
