// Package visible decides what one person is shown of a space's graph.
//
// A group is closed to whoever cannot read it. Every answer here is the same
// whoever is in the closed groups, so no answer tells who is. The records
// themselves are on every member's device: this guards what the product shows,
// and access is never decided here.
package visible

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// ClosedGroup stands for any closed group as the audience of a grant. No real scope has this ID.
var ClosedGroup = authority.ScopeID{0: 1}

// View says which scopes of one space are open to someone. The zero View has all of them open.
type View struct {
	// open is nil if no group is closed.
	open map[authority.ScopeID]bool
}

// From returns the view from a device: the space itself, its public scope, and the groups that the device reads.
func From(g *authority.Graph, device identity.DeviceID) View {
	scopes, open := g.Scopes(), map[authority.ScopeID]bool{}
	for _, scope := range scopes {
		if scope == g.Space().Root() || g.DeviceLevel(device, scope) >= authority.Read {
			open[scope] = true
		}
	}
	if len(open) == len(scopes) {
		return View{}
	}
	return View{open}
}

// Closed reports whether a scope is a closed group.
func (v View) Closed(scope authority.ScopeID) bool { return v.open != nil && !v.open[scope] }

// Scopes returns the open scopes, parents first.
func (v View) Scopes(g *authority.Graph) []authority.ScopeID {
	return slices.DeleteFunc(g.Scopes(), v.Closed)
}

// Parent returns the nearest open scope above a group.
func (v View) Parent(g *authority.Graph, scope authority.ScopeID) (authority.ScopeID, bool) {
	parent, ok := g.Parent(scope)
	for ok && v.Closed(parent) {
		parent, ok = g.Parent(parent)
	}
	return parent, ok
}

// Below returns a scope and the open groups inside it, parents first.
func (v View) Below(g *authority.Graph, top authority.ScopeID) []authority.ScopeID {
	return slices.DeleteFunc(v.Scopes(g), func(scope authority.ScopeID) bool { return !within(g, scope, top) })
}

func within(g *authority.Graph, scope, top authority.ScopeID) bool {
	for ok := true; ok; scope, ok = g.Parent(scope) {
		if scope == top {
			return true
		}
	}
	return false
}

// Shows reports whether a person is an owner, or has ever been given an open scope in their own name.
func (v View) Shows(g *authority.Graph, person identity.PersonID) bool {
	if v.open == nil || slices.Contains(g.Owners(), person) {
		return true
	}
	for scope := range v.open { // This spares most people the describing of their grants, which may be thousands.
		if g.EverGranted(person, scope) {
			return true
		}
	}
	return len(v.GrantsTo(g, person)) > 0
}

// GrantsTo returns a person's grants that are shown, live or dead.
func (v View) GrantsTo(g *authority.Graph, person identity.PersonID) []authority.Grant {
	return v.Grants(g, g.GrantsTo(authority.Audience{Person: person}), g.Space().Root())
}

// Grants returns those of some grants that are shown, as they are shown when the subject is the scope near.
// Each grant must come after the one that it narrows, if that is among them.
func (v View) Grants(g *authority.Graph, grants []authority.Grant, near authority.ScopeID) (shown []authority.Grant) {
	if v.open == nil {
		return grants
	}
	narrowed := map[authority.RecordID]bool{}
	for _, grant := range slices.Backward(grants) {
		// Those who once ran a closed group matter only for whom they let into an open one.
		if v.Closed(grant.Scope) && grant.EndedBy != nil && !narrowed[grant.ID] {
			continue
		}
		if grant, ok := v.mask(g, grant, near); ok {
			shown, narrowed[grant.Via] = append(shown, grant), true
		}
	}
	slices.Reverse(shown)
	return shown
}

// mask takes the closed groups out of a grant, or reports that none of it is shown. An admin
// of a closed group reads the open ones inside it, so is shown as an admin of one of those.
func (v View) mask(g *authority.Graph, grant authority.Grant, near authority.ScopeID) (authority.Grant, bool) {
	if grant.To.Scope != (authority.ScopeID{}) && v.Closed(grant.To.Scope) {
		grant.To.Scope = ClosedGroup
	}
	if !v.Closed(grant.Scope) {
		return grant, true
	}
	if grant.Level != authority.Admin {
		return authority.Grant{}, false
	}
	inside := v.Below(g, grant.Scope)
	if len(inside) == 0 {
		return authority.Grant{}, false
	}
	grant.Scope = inside[max(0, slices.IndexFunc(inside, func(scope authority.ScopeID) bool { return within(g, near, scope) }))]
	return grant, true
}

// openly calls ask while being in a closed group gives nothing elsewhere.
func (v View) openly(g *authority.Graph, ask func()) {
	if v.open == nil {
		ask()
		return
	}
	g.Disregarding(v.Closed, ask)
}

// GivenDirectly reports whether a person would read a scope even if being in a group gave nothing elsewhere.
// If not, then to show up there is to tell its readers that the person is in a group.
func GivenDirectly(g *authority.Graph, person identity.PersonID, on authority.ScopeID) (reads bool) {
	withoutGroups(g, func() { reads = g.Level(person, on) >= authority.Read })
	return reads
}

// WhoDirectly is [View.Who] for those who are [GivenDirectly].
func (v View) WhoDirectly(g *authority.Graph, on authority.ScopeID) (who []authority.Access) {
	withoutGroups(g, func() { who = v.Who(g, on) })
	return who
}

func withoutGroups(g *authority.Graph, ask func()) {
	root := g.Space().Root()
	g.Disregarding(func(audience authority.ScopeID) bool { return audience != root }, ask)
}
