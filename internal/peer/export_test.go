package peer

import (
	"net/netip"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Shunned returns whom the everyday identity, and then each alias, would not ask for a space's new hosts.
func (p *Peer) Shunned() (byIdentity [][]identity.DeviceID) {
	for _, q := range append([]*Peer{p}, p.Aliases.running()...) {
		byIdentity = append(byIdentity, q.successors.Shunned())
	}
	return byIdentity
}

// HasNotesOf reports whether the peer holds every note at the roots of another's spaces.
func (p *Peer) HasNotesOf(other *Peer) bool {
	for _, space := range other.node.Spaces() {
		for _, id := range other.node.Reader.Items(space, catalog.RootOf(space).ID, item.Note) {
			if !p.node.Reader.Holds(space, id) {
				return false
			}
		}
	}
	return true
}

// SetInterfaceIPs has a peer take these for its machine's addresses.
func (c *Config) SetInterfaceIPs(ips func() []netip.Addr) { c.interfaceIPs = ips }
