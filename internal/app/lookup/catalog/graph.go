package catalog

import (
	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
)

// InGraph asks a question of a space's graph, under the node's lock.
func InGraph[T any](node *replicate.Node, space authority.SpaceID, ask func(*authority.Graph) (T, error)) (answer T, err error) {
	if missing := node.Graph(space, func(g *authority.Graph) { answer, err = ask(g) }); missing != nil {
		return answer, missing
	}
	return answer, err
}

// SpaceShared returns a space that has a record of a device, or the zero ID.
func (c *Catalog) SpaceShared(device identity.DeviceID) authority.SpaceID {
	for _, space := range c.Node.Spaces() {
		if known, _ := InGraph(c.Node, space, func(g *authority.Graph) (bool, error) { return g.Membership(device) != authority.Stranger, nil }); known {
			return space
		}
	}
	return authority.SpaceID{}
}

// AuthorsIn returns a function that gives the person behind a device, asking the graph once for each.
func (c *Catalog) AuthorsIn(space authority.SpaceID) func(identity.DeviceID) string {
	people := map[identity.DeviceID]string{}
	return func(device identity.DeviceID) string {
		if _, asked := people[device]; !asked {
			people[device], _ = InGraph(c.Node, space, func(g *authority.Graph) (string, error) {
				person, _ := g.PersonOf(device)
				return apitypes.ID(person), nil
			})
		}
		return people[device]
	}
}

// AnySpace stands for a space that a request does not identify.
var AnySpace authority.SpaceID

// HoldsGrant reports whether a space's records are here, with the grant if one is named.
func (c *Catalog) HoldsGrant(space authority.SpaceID, grant *authority.RecordID) bool {
	held, _ := InGraph(c.Node, space, func(g *authority.Graph) (bool, error) { return grant == nil || g.Has(*grant), nil })
	return held
}

// Owns reports whether this device is an owner's.
func (c *Catalog) Owns(space authority.SpaceID) bool {
	owner, _ := InGraph(c.Node, space, func(g *authority.Graph) (bool, error) { return g.IsOwner(c.Device.ID()), nil })
	return owner
}

// Membership says how this device stands in a space.
func (c *Catalog) Membership(space authority.SpaceID) authority.Membership {
	return c.MembershipOf(c.Device.ID(), space)
}

// MembershipOf says how any device stands in a space.
func (c *Catalog) MembershipOf(device identity.DeviceID, space authority.SpaceID) authority.Membership {
	membership := authority.Stranger
	_ = c.Node.Graph(space, func(g *authority.Graph) { membership = g.Membership(device) })
	return membership
}

// PersonHasAccess reports whether this person, if not this device, is still in a space.
func (c *Catalog) PersonHasAccess(space authority.SpaceID) (has bool) {
	_ = c.Node.Graph(space, func(g *authority.Graph) {
		for _, scope := range g.Scopes() {
			has = has || scope != space.Public() && g.Level(c.Device.Person(), scope) > authority.None
		}
	})
	return has
}

// LevelIn returns this device's level on a scope.
func (c *Catalog) LevelIn(scope vault.Scope) (authority.Level, error) {
	return InGraph(c.Node, scope.Space, func(g *authority.Graph) (authority.Level, error) {
		return g.DeviceLevel(c.Device.ID(), scope.ID), nil
	})
}

// CountHeld returns how many of some records are in a space's graph.
func (c *Catalog) CountHeld(space authority.SpaceID, records []*authority.Record) (held int) {
	_ = c.Node.Graph(space, func(g *authority.Graph) { // a space that is not held holds none
		for _, record := range records {
			if g.Has(record.ID()) {
				held++
			}
		}
	})
	return held
}

// RootOf returns the scope that is a whole space.
func RootOf(space authority.SpaceID) vault.Scope { return vault.Scope{Space: space, ID: space.Root()} }
