package peer

import (
	"context"

	"harborline/internal/app/catalog"
	"harborline/internal/authority"
	"harborline/schema"
)

// Offboard covers the spaces of every identity.
func (c Combined) Offboard(ctx context.Context, req schema.OffboardRequest) (schema.Offboarded, error) {
	c.awaitAliases()
	var spaces []authority.SpaceID
	for _, q := range c.Identities() {
		for _, space := range q.node.Spaces() {
			if q.catalog.Membership(space) == authority.Member && !q.catalog.Deleted(catalog.RootOf(space)) {
				spaces = append(spaces, space)
			}
		}
	}
	return c.Access.Offboard(ctx, spaces, req)
}
