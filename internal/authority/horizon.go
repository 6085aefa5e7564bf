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

// HorizonsInUse is LatestHorizons, but passes over those that someone who is out has left behind, and that no live grant has seen.
// They are in the order of their IDs.
func (g *Graph) HorizonsInUse(on ScopeID) []*Record {
	inUse := g.latestHorizons(on, g.leftover)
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
	bars := func(x *grant) bool {
		for up := x; history && up != nil; up = up.via { // 2
			if up.record.NoHistory() {
				return true
			}
		}
		if len(unknown) == 0 || x.at < unknown[0].at {
			return false
		}
		past := g.pastOf(x.at)
		return slices.ContainsFunc(unknown, func(h horizon) bool { return past.has(h.at) }) // 1
	}
	counts := func(x *grant) bool { return x.live() && !bars(x) }
	approaches := g.approachesBy(s, func(t *tally) bool { return slices.ContainsFunc(t.grants, counts) })
	return slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool {
		return !e.dead && (e.person.owner() || slices.ContainsFunc(e.person.grants, func(x *grant) bool {
			return slices.ContainsFunc(approaches, func(a *approach) bool { return x.gives(a.scope, Read) }) && counts(x)
		}))
	})
}

// Opened returns the scopes that a grant on these terms would let someone read who does not now.
// For a grant to a scope, that is all that it leads to.
func (g *Graph) Opened(t Terms) (opened []ScopeID) {
	on := g.scope(t.Scope)
	if on == nil || t.Level < Read {
		return nil
	}
	planned := &grant{scope: on, level: t.Level}
	for _, s := range g.scopes {
		if (t.toScope() || g.Level(t.To.Person, s.id) < Read) &&
			slices.ContainsFunc(g.approaches(s, Read, liveOnly), func(a *approach) bool { return planned.gives(a.scope, Read) }) {
			opened = append(opened, s.id)
		}
	}
	return opened
}
