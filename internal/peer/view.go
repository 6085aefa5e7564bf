package peer

import (
	"context"

	"harborline/client"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// viewOf returns what this device shows its user of a space. Whatever names a person, a grant or a
// group must pass through it. A host, or a stranger who was handed the records, has keys and no
// names, and is shown them all, so that anyone can check that peers agree.
func (p *Peer) viewOf(g *authority.Graph) visible.View {
	if p.role == mesh.RoleCommunity || !g.Knows(p.device.Person()) {
		return visible.View{}
	}
	return visible.From(g, p.device.ID())
}

// checkOpen refuses a group that is closed to this device, once no grant to it is on its way.
func (p *Peer) checkOpen(ctx context.Context, scope vault.Scope) error {
	check := func() error {
		_, err := inGraph(p, scope.Space, func(g *authority.Graph) (struct{}, error) {
			if p.viewOf(g).Closed(scope.ID) {
				return struct{}{}, errClosed()
			}
			return struct{}{}, nil
		})
		return err
	}
	if scope == rootOf(scope.Space) || check() == nil {
		return nil
	}
	p.awaitLevel(ctx, scope, authority.Read)
	return check()
}

func errClosed() error {
	return client.Errorf(client.CodeForbidden, "that group is closed to you").WithHint("only its members and the admins above it see who is in it")
}

// showsDevice reports whether the user may be told that a device is in a space.
func (p *Peer) showsDevice(space authority.SpaceID, device identity.DeviceID) bool {
	shows, err := inGraph(p, space, func(g *authority.Graph) (bool, error) {
		person, enrolled := g.PersonOf(device)
		return !enrolled || p.viewOf(g).Shows(g, person), nil
	})
	return shows || err != nil // with no records here, it is a peer of the user's own link
}

// shownScope formats the ID of a grant's audience, or nothing for the zero ID.
func shownScope(id authority.ScopeID) string {
	if id == visible.ClosedGroup {
		return client.ClosedGroup
	}
	return hexOrEmpty(id)
}
