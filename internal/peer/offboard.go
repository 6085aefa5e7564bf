package peer

import (
	"cmp"
	"context"

	"harborline/internal/app/catalog"
	"harborline/internal/authority"
	"harborline/schema"
)

// Offboard covers the spaces of every identity.
func (c Combined) Offboard(ctx context.Context, req schema.OffboardRequest) (schema.Offboarded, error) {
	c.awaitAliases()
	var spaces []authority.SpaceID
	var closed []authority.SpaceID
	for _, q := range c.Identities() {
		closed = append(closed, q.node.AwaitingLostRecords()...)
		for _, space := range q.node.Spaces() {
			if q.catalog.Membership(space) == authority.Member && !q.catalog.Deleted(catalog.RootOf(space)) {
				spaces = append(spaces, space)
			}
		}
	}
	out, err := c.Access.Offboard(ctx, spaces, req)
	if len(closed) > 0 {
		err = schema.Errorf(schema.CodeDamaged, "the spaces %.12s were left out, since this device's disk has lost some of their records; in the others: %v",
			closed, cmp.Or[any](err, "done")).WithHint("run it again once `harborline status` shows them in sync")
	}
	return out, err
}
