package catalog

import (
	"harborline/internal/app/local/visible"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// ViewOf returns what this device shows its user of a space. Whatever names a person, a grant or a
// group must pass through it. A host, or a stranger who was handed the records, has keys and no
// names, and is shown them all, so that anyone can check that peers agree.
func (c *Catalog) ViewOf(g *authority.Graph) visible.View {
	if c.Role == mesh.RoleCommunity || !g.Knows(c.Device.Person()) {
		return visible.View{}
	}
	return visible.From(g, c.Device.ID())
}

// ErrClosed is the refusal of a question about a closed group.
func ErrClosed() error {
	return schema.Errorf(schema.CodeForbidden, "that group is closed to you").WithHint("only its members and the admins above it see who is in it")
}

// ShowsDevice reports whether the user may be told that a device is in a space.
func (c *Catalog) ShowsDevice(space authority.SpaceID, device identity.DeviceID) bool {
	shows, err := InGraph(c.Node, space, func(g *authority.Graph) (bool, error) {
		person, enrolled := g.PersonOf(device)
		return !enrolled || c.ViewOf(g).Shows(g, person), nil
	})
	return shows || err != nil // with no records here, it is a peer of the user's own link
}
