package peer

import (
	"context"
	"errors"
	"time"

	"harborline/internal/authority"
	"harborline/internal/await"
	"harborline/internal/mesh"
	"harborline/internal/vault"
)

// awaitArrival waits while a scope's documents or keys are on their way, as just
// after a grant, unless here says that enough has come. Each has a few seconds.
// Without it a write would fail for want of a key, or make a second document at a taken path.
func (p *Peer) awaitArrival(ctx context.Context, in vault.Scope, here func() bool) {
	// In this order: documents come first, and are what makes a key awaited.
	p.waitWhile(ctx, func() bool { return (p.node.Filling(in.Space, in.ID) || p.vault.AwaitsKey(in)) && !here() })
}

// awaitCatchUp waits until a scope has been compared with another peer's copy since
// the start, and its keys have come. With no peer in reach it returns at once.
func (p *Peer) awaitCatchUp(in vault.Scope) {
	if p.node.CatchingUp(in.Space) {
		p.waitWhile(p.ctx, func() bool { return p.node.CatchingUp(in.Space) || p.vault.AwaitsKey(in) })
	}
}

// findingSpaces reports whether spaces may yet appear: from other peers, or from the person's list.
func (p *Peer) findingSpaces() bool {
	awaitsList := p.role == mesh.RoleDevice && !p.registered.Load() && time.Since(p.started) < listPatience &&
		len(p.home.Settings.Get().Peers) > 0
	return awaitsList || p.node.CatchingUp(authority.SpaceID{})
}

func (p *Peer) waitWhile(ctx context.Context, waiting func() bool) {
	for waiting() {
		if await.Sleep(ctx, arrivalPoll) != nil {
			return
		}
	}
}

// canBuildOn reports whether the document that a write is for has come, with its key.
func (p *Peer) canBuildOn(in vault.Scope, w vault.Write) bool {
	_, err := p.current(in, w)
	return !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey)
}
