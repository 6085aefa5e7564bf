package peer

import "harborline/internal/app/spaces/bundles"

// Bundles returns what carries spaces in files.
func (p *Peer) Bundles() bundles.Service {
	return bundles.Service{Node: p.node, Vault: p.vault, Self: p.Self, Names: p.Names, CheckCopies: p.Guests.CheckCopies}
}
