package peer

import (
	"context"
	"errors"
	"time"

	"harborline/internal/vault"
)

// awaitArrival waits while a scope's documents or keys are on their way, as just
// after a grant, unless here says that enough has come. Each has a few seconds.
// Without it a write would fail for want of a key, or make a second document at a taken path.
func (p *Peer) awaitArrival(ctx context.Context, in vault.Scope, here func() bool) {
	// In this order: documents come first, and are what makes a key awaited.
	for (p.node.Filling(in.Space, in.ID) || p.vault.AwaitsKey(in)) && !here() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(arrivalPoll):
		}
	}
}

// canBuildOn reports whether the document that a write is for has come, with its key.
func (p *Peer) canBuildOn(in vault.Scope, w vault.Write) bool {
	_, err := p.current(in, w)
	return !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey)
}
