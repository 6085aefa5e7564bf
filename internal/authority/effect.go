package authority

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Effect is what some cuts do.
type Effect struct {
	Grants  int                 `json:"grants"`  // how many die
	Losses  []Loss              `json:"losses"`  // by person, then scope
	Lost    []identity.PersonID `json:"lost"`    // the people in Losses, in order
	Devices []identity.DeviceID `json:"devices"` // that stop being members, in order
}

// Loss is a fall in one person's level on one scope.
type Loss struct {
	Person identity.PersonID `json:"person"`
	Scope  ScopeID           `json:"scope"`
	Before Level             `json:"before"`
	After  Level             `json:"after"`
}

// Outcome returns what held cuts did when they were added, so that a cut need not
// wait for a Preview. It compares today's access with what there would be if all
// that they killed were live, so it equals the Preview until other records arrive.
func (g *Graph) Outcome(records []*Record) Effect {
	var cuts []*cut
	for _, r := range records {
		if c := lookup[cut](g, r.id); c != nil && !slices.Contains(cuts, c) {
			cuts = append(cuts, c)
		}
	}
	return g.effectOf(cuts)
}

// effectOf takes cuts that are in force, and leaves them so.
func (g *Graph) effectOf(cuts []*cut) (effect Effect) {
	var outside []*enrolment
	for _, c := range cuts {
		outside = append(outside, c.retired...)
	}
	people := g.affected(cuts)
	after := g.levelsOf(people)
	for _, p := range people {
		outside = append(outside, p.devices...)
	}
	outside = slices.DeleteFunc(outside, func(e *enrolment) bool { return slices.ContainsFunc(e.device().enrolments, (*enrolment).member) })

	for _, c := range cuts {
		effect.Grants += g.recount(c, +1)
	}
	before := g.levelsOf(people)
	effect.Devices = deviceIDs(outside, (*enrolment).member)
	for _, c := range cuts {
		g.recount(c, -1)
	}

	for i, p := range people {
		earlier := len(effect.Losses)
		for j, s := range g.scopes {
			if at := i*len(g.scopes) + j; after[at] < before[at] {
				effect.Losses = append(effect.Losses, Loss{p.id, s.id, before[at], after[at]})
			}
		}
		if len(effect.Losses) > earlier {
			slices.SortFunc(effect.Losses[earlier:], func(a, b Loss) int { return compareScopes(g.scope(a.Scope), g.scope(b.Scope)) })
			effect.Lost = append(effect.Lost, p.id)
		}
	}
	return effect
}

// recount makes what c killed count as live, or with -1 as dead again. It returns
// how many grants that is.
func (g *Graph) recount(c *cut, delta int32) (grants int) {
	for x := range c.killed {
		g.count(x, delta)
		grants++
	}
	for _, e := range c.retired {
		g.setDead(e, delta < 0)
	}
	return grants
}

// levelsOf returns each person's level on each scope in turn.
func (g *Graph) levelsOf(people []*person) []Level {
	levels := make([]Level, 0, len(people)*len(g.scopes))
	for _, p := range people {
		for _, s := range g.scopes {
			levels = append(levels, g.level(&p.standing, s, liveOnly))
		}
	}
	return levels
}

// affected returns in order the people whose levels cuts may have lowered.
func (g *Graph) affected(cuts []*cut) (people []*person) {
	g.walk++
	for _, c := range cuts {
		for x := range c.killed {
			if x.to == nil { // a grant to a scope, which anyone may have relied on
				return g.sortedPeople()
			}
			if x.to.visit != g.walk {
				x.to.visit, people = g.walk, append(people, x.to)
			}
		}
	}
	return sortPeople(people)
}

// sortPeople keeps the start of each ID at hand, so that it reads a person once.
func sortPeople(people []*person) []*person {
	type entry struct {
		start  uint64
		person *person
	}
	entries := make([]entry, len(people))
	for i, p := range people {
		entries[i] = entry{binary.BigEndian.Uint64(p.id[:]), p}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return codec.CompareIDs(a.person.id, b.person.id)
	})
	for i, e := range entries {
		people[i] = e.person
	}
	return people
}

// ReliesOn reports whether cutting grants to an audience might lower a person's
// level somewhere. It errs towards true, and does not walk the cascade.
func (g *Graph) ReliesOn(id identity.PersonID, who Audience) bool {
	p := g.people[id]
	if p == nil || p.owner() {
		return false
	}
	atStake := func(x *grant) bool {
		for isLive := x.live(); isLive && x != nil; x = x.via {
			if x.record.Audience() == who {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(p.grants, atStake) || slices.ContainsFunc(g.scopes, func(s *scope) bool {
		return slices.ContainsFunc(s.feeders, func(t *tally) bool { return slices.ContainsFunc(t.grants, atStake) })
	})
}
