package authority

import (
	"slices"

	"harborline/internal/identity"
)

// trial logs what cuts change, so that they can be applied in place and undone.
// That keeps a preview as cheap as the cut, where a copy would cost the graph.
type trial struct {
	cuts     []*cut
	deepened []*grant // that were dead, though not with the rest, when a cut reached them
}

// suppose calls ask while cuts are in force, and leaves the graph as it was.
// Cuts that are already held are in force anyway, unless they are void.
func (g *Graph) suppose(records []*Record, ask func(*trial)) error {
	t := &trial{}
	var victims [][]*grant
	for _, r := range records {
		if g.Has(r.id) && !g.IsVoid(r.id) {
			continue
		}
		if !r.IsCut() || r.kind == KindSuccession || r.Space() != g.space {
			return malformed("only this space's revokes, removes and retires can be previewed")
		}
		c, err := g.resolveCut(r, g.linksOf(r))
		if err != nil {
			return err
		}
		touched := g.victims(c)
		t.cuts, victims = append(t.cuts, c), append(victims, append(touched, g.falloutOf(c, touched).touched...))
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
	for _, x := range g.trial.deepened {
		x.state = dead
	}
	for _, c := range g.trial.cuts {
		for x := range c.killed {
			x.state = live
		}
		g.recount(c, +1)
	}
	g.trial = nil
}

// Preview returns what adding cuts would do, without adding them.
func (g *Graph) Preview(cuts []*Record) (effect Effect, err error) {
	err = g.suppose(cuts, func(t *trial) { effect = g.effectOf(t.cuts) })
	return effect, err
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
		for _, s := range slices.SortedFunc(slices.Values(g.scopes), compareScopes) {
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
