package vault

import (
	"context"

	"harborline/internal/sync/item"
)

// ThinVersions is [Vault.EraseVersions] as upkeep, which nobody waits for and no list of erasures shows.
func (v *Vault) ThinVersions(ctx context.Context, doc Doc, versions []item.ID) error {
	_, err := v.erasing(ctx, doc.Scope, doc.Resource, func(x *eraser) error { return x.eraseVersions(ctx, item.Thinned, versions) })
	return err
}
