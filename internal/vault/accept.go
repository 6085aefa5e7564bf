package vault

import (
	"context"

	"harborline/internal/item"
)

// Accept repeats a set-aside version. Package settle also keeps what others wrote since.
func (v *Vault) Accept(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	return v.Amend(ctx, in, Write{Resource: resource, Parents: []item.ID{id}})
}
