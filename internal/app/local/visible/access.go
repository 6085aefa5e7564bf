package visible

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Level returns a person's level on an open scope, without what closed groups add.
func (v View) Level(g *authority.Graph, person identity.PersonID, on authority.ScopeID) (level authority.Level) {
	v.openly(g, func() { level = g.Level(person, on) })
	return level
}

// Unlisted returns the most that being in a closed group gives on an open scope.
func (v View) Unlisted(g *authority.Graph, on authority.ScopeID) authority.Level {
	if v.open == nil {
		return authority.None
	}
	return v.unlisted(v.grantsToGroups(g))[on]
}

// grantsToGroups returns the grants on open scopes whose audience is a scope.
func (v View) grantsToGroups(g *authority.Graph) (grants []authority.Grant) {
	for _, audience := range g.Scopes() {
		grants = append(grants, g.GrantsTo(authority.Audience{Scope: audience})...)
	}
	return slices.DeleteFunc(grants, func(grant authority.Grant) bool { return v.Closed(grant.Scope) })
}

// unlisted returns, for each scope, the most that grants to scopes lead to from a closed group.
func (v View) unlisted(grants []authority.Grant) map[authority.ScopeID]authority.Level {
	levels := map[authority.ScopeID]authority.Level{}
	for grown := true; grown; {
		grown = false
		for _, grant := range grants {
			level := grant.Level
			if !v.Closed(grant.To.Scope) {
				level = min(level, levels[grant.To.Scope])
			}
			if grant.EndedBy == nil && level > levels[grant.Scope] {
				levels[grant.Scope], grown = level, true
			}
		}
	}
	return levels
}

// Who returns those who have access to an open scope other than through a closed group, best level first.
func (v View) Who(g *authority.Graph, on authority.ScopeID) (who []authority.Access) {
	var all []authority.Access
	v.openly(g, func() { all = g.Who(on) })
	if v.open == nil {
		return all
	}
	for _, access := range all {
		if on == g.Space().Public() && access.Level < authority.Admin { // any grant makes a member, so pick one that is shown
			live := slices.DeleteFunc(v.GrantsTo(g, access.Person), hasEnded)
			if len(live) == 0 {
				continue
			}
			access.Through = live[:1]
		}
		for i, grant := range access.Through {
			near := on
			if i+1 < len(access.Through) {
				near = access.Through[i+1].To.Scope
			}
			access.Through[i], _ = v.mask(g, grant, near)
		}
		who = append(who, access)
	}
	return who
}

// WhoOfEither is Who and Unlisted for an open scope together with another, which may be closed.
func (v View) WhoOfEither(g *authority.Graph, open, other authority.ScopeID) (who []authority.Access, unlisted authority.Level) {
	who, unlisted = v.Who(g, open), v.Unlisted(g, open)
	if v.Closed(other) {
		return who, max(unlisted, authority.Read)
	}
	listed := map[identity.PersonID]bool{}
	for _, access := range who {
		listed[access.Person] = true
	}
	who = append(who, slices.DeleteFunc(v.Who(g, other), func(access authority.Access) bool { return listed[access.Person] })...)
	slices.SortStableFunc(who, func(a, b authority.Access) int { return cmp.Compare(b.Level, a.Level) })
	return who, max(unlisted, v.Unlisted(g, other))
}

func hasEnded(grant authority.Grant) bool { return grant.EndedBy != nil }

// Holding is a level on a scope.
type Holding struct {
	Scope authority.ScopeID
	Level authority.Level
}

// Guest is someone who is in groups inside a scope, and has no access to the scope itself.
type Guest struct {
	Person identity.PersonID
	Groups []Holding
}

// Guests returns the people who are only in open groups inside an open scope.
func (v View) Guests(g *authority.Graph, top authority.ScopeID) (guests []Guest) {
	scopes := v.Below(g, top)
	if len(scopes) == 1 {
		return nil
	}
	v.openly(g, func() {
		for _, member := range g.Who(g.Space().Public()) { // which lists them all
			if g.Level(member.Person, top) > authority.None {
				continue
			}
			if groups := v.holdings(g, member.Person, scopes); len(groups) > 0 {
				guests = append(guests, Guest{member.Person, groups})
			}
		}
	})
	return guests
}

// holdings returns what a person has on some scopes, parents first, without what merely flows down.
func (v View) holdings(g *authority.Graph, person identity.PersonID, scopes []authority.ScopeID) (held []Holding) {
	for _, scope := range scopes {
		level := g.Level(person, scope)
		if level == authority.None || scope == g.Space().Public() {
			continue
		}
		parent, below := v.Parent(g, scope)
		if flows := level == authority.Admin || level == authority.Hold; !flows || !below || g.Level(person, parent) != level {
			held = append(held, Holding{scope, level})
		}
	}
	return held
}

// Why explains whether a person has a level on an open scope. It reports false if the
// answer would be no, and a closed group could make it yes: then either would tell who is in it.
func (v View) Why(g *authority.Graph, person identity.PersonID, on authority.ScopeID, want authority.Level) (why authority.Explanation, certain bool) {
	v.openly(g, func() { why = g.Why(person, on, want) })
	if v.open == nil {
		return why, true
	}
	if !why.Allowed && v.Unlisted(g, on) >= want {
		return authority.Explanation{}, false
	}
	why.Routes, why.Ended = v.routes(g, why.Routes), v.Grants(g, why.Ended, on)
	return why, true
}

// WhySelf is Why about the viewer's own person, who may know where they stand in any group.
func (v View) WhySelf(g *authority.Graph, self identity.PersonID, on authority.ScopeID, want authority.Level) authority.Explanation {
	why := g.Why(self, on, want)
	why.Routes = v.routes(g, why.Routes)
	why.Ended = slices.DeleteFunc(why.Ended, func(grant authority.Grant) bool { return grant.To.Person != self })
	return why
}

// routes takes routes that were found openly, and drops those that end in a closed group.
func (v View) routes(g *authority.Graph, found []authority.Route) (routes []authority.Route) {
	for _, route := range found {
		if v.Closed(route.Scope) {
			continue
		}
		near := route.Scope
		for i := len(route.Steps) - 1; i >= 0; i-- {
			step := &route.Steps[i]
			step.Grant, _ = v.mask(g, step.Grant, near)
			for j, above := range step.Ancestors {
				step.Ancestors[j], _ = v.mask(g, above, near)
			}
			near = step.Grant.To.Scope
		}
		routes = append(routes, route)
	}
	return routes
}
