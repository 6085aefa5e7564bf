package authority

import (
	"slices"

	"harborline/internal/identity"
)

// Effect is what some cuts would do.
type Effect struct {
	Grants  int                 `json:"grants"`  // how many would die
	Losses  []Loss              `json:"losses"`  // by person, then scope
	Lost    []identity.PersonID `json:"lost"`    // the people in Losses, in order
	Devices []identity.DeviceID `json:"devices"` // that would stop being members, in order
}

// Loss is a fall in one person's level on one scope.
type Loss struct {
	Person identity.PersonID `json:"person"`
	Scope  ScopeID           `json:"scope"`
	Before Level             `json:"before"`
	After  Level             `json:"after"`
}

// trial logs what cuts change, so that they can be applied in place and undone.
// That keeps a preview as cheap as the cut, where a copy would cost the graph.
type trial struct {
	cuts       []*cut
	grants     []grantChange
	enrolments []*enrolment
}

type grantChange struct {
	grant  *grant
	before grantState
}

// suppose calls ask while cuts are in force, and leaves the graph as it was.
// Cuts that are already held are in force anyway.
func (g *Graph) suppose(records []*Record, ask func(*trial)) error {
	t := &trial{}
	var victims [][]*grant
	for _, r := range records {
		if g.Has(r.id) {
			continue
		}
		if !r.IsCut() || r.Space() != g.space {
			return malformed("only this space's cuts can be previewed")
		}
		c, err := g.resolveCut(r)
		if err != nil {
			return err
		}
		t.cuts, victims = append(t.cuts, c), append(victims, g.victims(c))
	}
	g.trial = t
	defer g.undoTrial()
	for i, c := range t.cuts {
		g.strike(c, victims[i])
	}
	ask(t)
	return nil
}

func (g *Graph) undoTrial() {
	for _, change := range slices.Backward(g.trial.grants) {
		if change.grant.state = change.before; change.before == live {
			change.grant.count(+1)
		}
	}
	for _, e := range g.trial.enrolments {
		g.setDead(e, false)
	}
	g.trial = nil
}

// Preview returns what adding cuts would do, without adding them.
func (g *Graph) Preview(cuts []*Record) (Effect, error) {
	var (
		effect  Effect
		people  []*person
		after   []Level
		outside []*enrolment
	)
	err := g.suppose(cuts, func(t *trial) {
		effect.Grants, people = g.affected(t)
		outside = slices.Clone(t.enrolments)
		for _, p := range people {
			for _, s := range g.scopes {
				after = append(after, g.level(p, s, liveOnly))
			}
			outside = append(outside, p.devices...)
		}
		outside = slices.DeleteFunc(outside, func(e *enrolment) bool {
			return slices.ContainsFunc(g.enrolmentsOf(e.chain.Device()), (*enrolment).member)
		})
	})
	if err != nil {
		return Effect{}, err
	}
	for i, p := range people {
		for j, s := range g.scopes {
			if loss := (Loss{p.id, s.id, g.level(p, s, liveOnly), after[i*len(g.scopes)+j]}); loss.After < loss.Before {
				effect.Losses, effect.Lost = append(effect.Losses, loss), append(effect.Lost, p.id)
			}
		}
	}
	effect.Lost = slices.Compact(effect.Lost)
	effect.Devices = deviceIDs(outside, (*enrolment).member)
	return effect, nil
}

// affected counts the grants that a trial killed, and returns in order the
// people whose levels it may have lowered.
func (g *Graph) affected(t *trial) (killed int, people []*person) {
	noted := map[*person]bool{}
	for _, change := range t.grants {
		if change.before != live {
			continue
		}
		killed++
		if p := change.grant.to; !noted[p] {
			noted[p], people = true, append(people, p)
		}
	}
	if noted[nil] { // a grant to a scope, which anyone may have relied on
		return killed, g.sortedPeople()
	}
	slices.SortFunc(people, comparePeople)
	return killed, people
}

// Remaining returns the routes by which a person would still have access to a
// scope, or to one below it, once cuts were added. Each step says who can cut it.
// There are at most MaxRoutes, and none for an owner, who needs none.
func (g *Graph) Remaining(cuts []*Record, id identity.PersonID, from ScopeID) ([]Route, error) {
	p, outer := g.people[id], g.scopeByID[from]
	if p == nil || outer == nil {
		return nil, nil
	}
	var all []Route
	err := g.suppose(cuts, func(*trial) {
		for _, s := range g.scopes {
			if !s.within(outer) || len(all) >= MaxRoutes {
				continue
			}
			for _, route := range g.routes(p, s.id, Hold) {
				// An admin or hold grant reaches many scopes, and is one route.
				if len(all) < MaxRoutes && !slices.ContainsFunc(all, route.sameGrants) {
					all = append(all, route)
				}
			}
		}
	})
	return all, err
}

func (r Route) sameGrants(other Route) bool {
	return slices.EqualFunc(r.Steps, other.Steps, func(a, b Step) bool { return a.Grant.ID == b.Grant.ID })
}
