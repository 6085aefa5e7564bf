package peer

import (
	"context"

	"harborline/internal/content/vault"
)

// WatchReads is [vault.WatchRequest] for all of the person's identities.
func (p *Peer) WatchReads(ctx context.Context) context.Context {
	vaults := []*vault.Vault{p.everyday().vault}
	for _, q := range p.everyday().Aliases.running() {
		vaults = append(vaults, q.vault)
	}
	return vault.WatchRequest(ctx, vaults...)
}

// Overlooked refuses the answer to a question about a scope, or with no text about all, if the result of a read that it may rest on was unknown.
// An answer that itself tells of what is damaged is not refused for that.
func (p *Peer) Overlooked(ctx context.Context, scope string, tellsOfDamage bool) error {
	if tellsOfDamage {
		return vault.OverlookedIn(ctx, vault.Nowhere)
	}
	err := vault.Overlooked(ctx)
	if err != nil && scope != "" {
		if in, _, unnamed := p.Names.LookUpScope(scope); unnamed == nil {
			return vault.OverlookedIn(ctx, vault.Within(in.Space))
		}
	}
	return err
}
