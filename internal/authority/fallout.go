package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Fallout is what putting one person out has cost others whom nobody was shown, and nobody has made good.
type Fallout struct {
	Person identity.PersonID
	// Suspended is set if that was a suspension. Otherwise it was a cut of a lead in the team's own space, which had not seen whom they had added.
	Suspended bool
	// Lost are the grants that ended because they came through that person.
	Lost []Grant
}

// Fallout lists that, in order of person. A grant is listed under the nearest person above it.
func (g *Graph) Fallout() (all []Fallout) {
	candidates := slices.Clone(g.teams[g.space.Team()])
	seen := map[*grant]bool{}
	for _, c := range g.cuts {
		if c.record.Suspension() != nil {
			candidates = append(candidates, g.people[c.record.Person()].grants...)
		}
	}
	lost := map[*person][]*grant{}
	suspended := map[*person]bool{}
	for ; len(candidates) > 0; candidates = candidates[1:] {
		x := candidates[0]
		if seen[x] || x.live() {
			continue
		}
		seen[x] = true
		if c := g.unforeseenEnd(x); c != nil {
			p := c.victim(g)
			lost[p], suspended[p] = append(lost[p], x), suspended[p] || c.record.Suspension() != nil
		}
		for child := x.child; child != nil; child = child.sibling {
			candidates = append(candidates, child)
		}
	}
	for p, grants := range lost {
		all = append(all, Fallout{p.id, suspended[p], g.describeAll(grants)})
	}
	slices.SortFunc(all, func(a, b Fallout) int { return codec.CompareIDs(a.Person, b.Person) })
	return all
}

// victim returns the person whom a revoke or a remove names, or nil.
func (c *cut) victim(g *Graph) *person {
	switch c.record.kind {
	case KindRevoke:
		return c.target.to
	case KindRemove:
		return g.people[c.record.Person()]
	default:
		return nil
	}
}

// unforeseenEnd returns the nearest cut that kills x, if none that does was meant for it and no later grant has taken its place.
func (g *Graph) unforeseenEnd(x *grant) *cut {
	killers := slices.Collect(g.killers(x))
	meant := func(c *cut) bool {
		crossed := x.record.Team() == g.space.Team() && !g.pastOf(c.at).has(x.at) && !g.pastOf(x.at).has(c.at)
		return c.victim(g) == nil || c.victim(g) == x.to || c.record.Suspension() == nil && !crossed
	}
	replaces := func(y *grant) bool {
		return y.live() && y.terms().includes(x.terms()) || y != x && slices.ContainsFunc(killers, func(c *cut) bool { return g.pastOf(y.at).has(c.at) })
	}
	if len(killers) == 0 || slices.ContainsFunc(killers, meant) || slices.ContainsFunc(x.tally.grants, replaces) {
		return nil
	}
	return killers[0]
}
