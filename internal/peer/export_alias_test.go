package peer

import (
	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/ownlist"
)

// DropAliasTerms leaves the aliases as release 0.6.0 kept them.
func (p *Peer) DropAliasTerms() error {
	as := p.Aliases
	as.mu.Lock()
	defer as.mu.Unlock()
	p.Self.Registered.Store(false) // or tending would make them again
	for _, kept := range as.table.Get() {
		for _, host := range kept.Terms.Guarded {
			p.ownList.Publish(ownlist.GuardedEntry, host, nil)
		}
		kept.Terms = alias.Terms{}
		if err := as.keep(kept); err != nil {
			return err
		}
	}
	return nil
}
