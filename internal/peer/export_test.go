package peer

import "harborline/internal/identity"

// Shunned returns whom the everyday identity, and then each alias, would not ask for a space's new hosts.
func (p *Peer) Shunned() (byIdentity [][]identity.DeviceID) {
	for _, q := range append([]*Peer{p}, p.Aliases.running()...) {
		byIdentity = append(byIdentity, q.successors.Shunned())
	}
	return byIdentity
}
