package catalog

import (
	"cmp"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/visible"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// DescribeScopes lists the scopes of a space that this device is shown, parents first.
func (c *Catalog) DescribeScopes(space authority.SpaceID) []schema.Scope {
	names := c.ScopeNames(space)
	scopes, _ := InGraph(c.Node, space, func(g *authority.Graph) (scopes []schema.Scope, _ error) {
		view := c.ViewOf(g)
		for _, id := range view.Scopes(g) {
			scopes = append(scopes, c.describeInView(g, view, names, id))
		}
		return scopes, nil
	})
	return c.foldGuestGroups(space, slices.DeleteFunc(scopes, func(scope schema.Scope) bool {
		return c.Deleted(scopeOf(space, scope)) || c.leftover(scopeOf(space, scope)) || scope.Public && c.Deleted(RootOf(space))
	}))
}

func scopeOf(space authority.SpaceID, described schema.Scope) vault.Scope {
	id, _ := authority.ParseScopeID(described.Scope) // this package wrote it
	return vault.Scope{Space: space, ID: id}
}

// Deleted reports whether an owner has deleted a scope. It is then not listed, and its name is free.
func (c *Catalog) Deleted(scope vault.Scope) bool {
	return c.Node.Eraser.WasErased(scope.Space, scope.ID, item.ResourceID{})
}

// leftover reports whether a group was made by someone who may already have been removed, and has nobody and nothing in it.
// It is then not listed, and takes no name.
func (c *Catalog) leftover(group vault.Scope) bool {
	var inside []authority.ScopeID
	_ = c.Node.Graph(group.Space, func(g *authority.Graph) {
		if g.LeftoverGroup(group.ID) {
			inside = visible.View{}.Below(g, group.ID)
		}
	})
	return len(inside) > 0 && !slices.ContainsFunc(inside, func(id authority.ScopeID) bool { return len(c.Node.Reader.Documents(group.Space, id)) > 0 })
}

// DescribeScope describes one scope.
func (c *Catalog) DescribeScope(scope vault.Scope) schema.Scope {
	names := c.ScopeNames(scope.Space)
	out := schema.Scope{Scope: scope.ID.String(), Space: scope.Space.String()}
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) { out = c.describeInView(g, c.ViewOf(g), names, scope.ID) })
	if group := c.GuestGroup(scope); group != nil {
		if out.ForGuest = true; group.Hidden {
			out.Name, out.Path = "", guestCopyPath(c.ScopePath(group.Team), c.guestCopy(scope, group))
		}
	}
	return out
}

func (c *Catalog) describeInView(g *authority.Graph, view visible.View, names map[authority.ScopeID]string, id authority.ScopeID) schema.Scope {
	parent, _ := view.Parent(g, id)
	return schema.Scope{
		Scope: id.String(), Space: g.Space().String(), Parent: apitypes.ID(parent), Public: id == g.Space().Public(),
		Name: names[id], Path: pathIn(g, view, names, id), Level: apitypes.Level(g.DeviceLevel(c.Device.ID(), id)),
	}
}

// KnowsNames reports whether every scope that this device may read has a name.
func (c *Catalog) KnowsNames(space authority.SpaceID) bool {
	names := c.ScopeNames(space)
	return !slices.ContainsFunc(c.ReadableScopes(space), func(scope authority.ScopeID) bool {
		return names[scope] == "" && !c.leftover(vault.Scope{Space: space, ID: scope})
	})
}

// SpacesCalled returns the spaces that have a name.
func (c *Catalog) SpacesCalled(name string) []authority.SpaceID {
	return slices.DeleteFunc(c.Node.Spaces(), func(space authority.SpaceID) bool {
		return c.ScopeNames(space)[space.Root()] != name || c.Deleted(RootOf(space))
	})
}

// GroupsIn returns the groups in a scope that this device is shown. Those inside a closed group take its place.
func (c *Catalog) GroupsIn(parent vault.Scope) (groups []authority.ScopeID) {
	_ = c.Node.Graph(parent.Space, func(g *authority.Graph) {
		view := c.ViewOf(g)
		for _, scope := range view.Scopes(g) {
			if above, ok := view.Parent(g, scope); ok && above == parent.ID {
				groups = append(groups, scope)
			}
		}
	})
	return slices.DeleteFunc(groups, func(id authority.ScopeID) bool {
		group := vault.Scope{Space: parent.Space, ID: id}
		return c.Hidden(group) || c.leftover(group)
	})
}

// GroupsCalled returns the groups in a scope that have a name.
func (c *Catalog) GroupsCalled(parent vault.Scope, name string) []authority.ScopeID {
	names := c.ScopeNames(parent.Space)
	return slices.DeleteFunc(c.GroupsIn(parent), func(group authority.ScopeID) bool {
		return names[group] != name || c.Deleted(vault.Scope{Space: parent.Space, ID: group})
	})
}

// ScopePath returns SPACE/GROUP..., without the closed groups on the way, and with an ID in place of each unknown name.
func (c *Catalog) ScopePath(scope vault.Scope) string { return c.DescribeScope(scope).Path }

func pathIn(g *authority.Graph, view visible.View, names map[authority.ScopeID]string, scope authority.ScopeID) string {
	var parts []string
	for _, id := range lineage(g, scope) {
		switch {
		case id == g.Space().Public():
			parts = append(parts, schema.PublicScope)
		case id == scope || !view.Closed(id):
			parts = append(parts, cmp.Or(names[id], id.String()))
		}
	}
	return strings.Join(parts, "/")
}

// ScopePaths returns the paths of the scopes whose names this device can read.
func (c *Catalog) ScopePaths(space authority.SpaceID) schema.Names {
	paths := schema.Names{}
	for _, scope := range c.DescribeScopes(space) {
		if scope.Name != "" {
			paths[scope.Scope] = scope.Path
		}
		for _, held := range scope.GuestCopies {
			paths[held.Group] = guestCopyPath(scope.Path, held)
		}
	}
	return paths
}
