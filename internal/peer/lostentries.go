package peer

import (
	"slices"

	"harborline/internal/sync/store"
)

func (p *Peer) allStores() []*store.Store {
	all := []*store.Store{p.everyday().store}
	for _, q := range p.everyday().Aliases.running() {
		all = append(all, q.store)
	}
	return all
}

// hasLostEntries reports whether the disk has destroyed entries so wholly that nothing says what they were, nor so whether they have come back.
func (p *Peer) hasLostEntries() bool {
	return slices.ContainsFunc(p.allStores(), (*store.Store).HasLoss)
}

func (p *Peer) storeProblems() []string {
	if !p.hasLostEntries() {
		return nil
	}
	return []string{"the disk has lost part of the store; what other peers have is fetched again, but a write that had not left this device is gone, " +
		"and the text before it is current again; check your latest work, and then run `harborline verify --accept-loss`"}
}
