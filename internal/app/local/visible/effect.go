package visible

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Effect is what some cuts do to the open scopes.
type Effect struct {
	// Changes are in the order of their people's IDs.
	Changes []Change
	// UnlistedLose is set if the members of a closed group lose something.
	UnlistedLose bool
	// UnlistedKeep is what being in a closed group still gives on the scope in question and inside it.
	UnlistedKeep []Holding
}

// Change is what happens to one person whose level falls somewhere.
type Change struct {
	Person identity.PersonID
	// Out is set if they have nothing left on the scope in question, or on a group inside it.
	Out    bool
	Losses []authority.Loss
	// Keeps is all that they have left in the space.
	Keeps []Holding
}

// Effect returns what cuts did if they are held, and what they would do if not. top is the scope in question.
func (v View) Effect(g *authority.Graph, cuts []*authority.Record, top authority.ScopeID) (effect Effect, err error) {
	var losses authority.Effect
	v.openly(g, func() {
		if len(cuts) > 0 && g.Has(cuts[0].ID()) {
			losses = g.Outcome(cuts)
		} else {
			losses, err = g.Preview(cuts)
		}
	})
	if err != nil {
		return effect, err
	}
	scopes, inside := v.Scopes(g), v.Below(g, top)
	for _, loss := range losses.Losses {
		if v.Closed(loss.Scope) {
			continue
		}
		if n := len(effect.Changes); n == 0 || effect.Changes[n-1].Person != loss.Person {
			effect.Changes = append(effect.Changes, Change{Person: loss.Person})
		}
		change := &effect.Changes[len(effect.Changes)-1]
		change.Losses = append(change.Losses, loss)
	}
	err = g.Suppose(cuts, func() {
		v.openly(g, func() {
			for i := range effect.Changes {
				change := &effect.Changes[i]
				change.Keeps = v.holdings(g, change.Person, scopes)
				change.Out = !slices.ContainsFunc(inside, func(scope authority.ScopeID) bool { return g.Level(change.Person, scope) > authority.None })
			}
		})
		if v.open != nil {
			effect.UnlistedLose, effect.UnlistedKeep = v.unlistedEffect(g, cuts, inside)
		}
	})
	return effect, err
}

// unlistedEffect takes cuts that are in force.
func (v View) unlistedEffect(g *authority.Graph, cuts []*authority.Record, inside []authority.ScopeID) (lose bool, keep []Holding) {
	grants := v.grantsToGroups(g)
	after := v.unlisted(grants)
	for i, grant := range grants {
		if hasEnded(grant) && slices.ContainsFunc(cuts, func(cut *authority.Record) bool { return cut.ID() == grant.EndedBy.ID }) {
			grants[i].EndedBy = nil
			lose = lose || v.Closed(grant.To.Scope)
		}
	}
	for scope, before := range v.unlisted(grants) {
		lose = lose || after[scope] < before
	}
	for _, scope := range inside {
		if after[scope] > authority.None {
			keep = append(keep, Holding{scope, after[scope]})
		}
	}
	return lose, keep
}

// Remaining returns the routes by which a person has access to an open scope, or
// to an open group inside it, once cuts are in force. None leads through a closed group.
func (v View) Remaining(g *authority.Graph, cuts []*authority.Record, person identity.PersonID, top authority.ScopeID) (routes []authority.Route, err error) {
	if v.open == nil {
		return g.Remaining(cuts, person, top)
	}
	inside := v.Below(g, top)
	err = g.Suppose(cuts, func() {
		v.openly(g, func() {
			for _, held := range v.holdings(g, person, inside) {
				routes = append(routes, g.Why(person, held.Scope, authority.Hold).Routes...)
			}
		})
	})
	return v.routes(g, routes), err
}
