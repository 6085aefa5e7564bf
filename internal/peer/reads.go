package peer

import (
	"context"

	"harborline/internal/content/vault"
)

// WatchReads is [vault.WatchReads] for all of the person's identities. overlooked is [vault.Overlooked] for that context.
func (p *Peer) WatchReads(ctx context.Context) (_ context.Context, overlooked func() error) {
	vaults := []*vault.Vault{p.everyday().vault}
	for _, q := range p.everyday().Aliases.running() {
		vaults = append(vaults, q.vault)
	}
	ctx = vault.WatchReads(ctx, vaults...)
	return ctx, func() error { return vault.Overlooked(ctx) }
}
