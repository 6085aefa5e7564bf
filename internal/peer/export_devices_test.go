package peer

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Admits reports whether this peer takes a device for a member of a space.
func (p *Peer) Admits(space authority.SpaceID, device identity.DeviceID) bool {
	return p.catalog.MembershipOf(device, space) == authority.Member
}

// ListPublished reports whether a home peer has the person's list as it stands.
func (p *Peer) ListPublished() bool { return p.mesh.Published() }

// HasExcludedKeyOf reports whether a source's space has excluded a key that was made for one of the person's devices.
func (p *Peer) HasExcludedKeyOf(device string) (has bool) {
	p.Aliases.mu.Lock()
	defer p.Aliases.mu.Unlock()
	for _, kept := range p.Aliases.table.Get() {
		_ = p.holder(kept.Space).node.Graph(kept.Space, func(g *authority.Graph) {
			for _, key := range kept.Keys {
				has = has || kept.Keys.Holder(key.Chain).String() == device && g.Excluded(key.Chain.Device())
			}
		})
	}
	return has
}

// AliasKeysOf counts the keys of aliases that have been made for one of the person's devices.
func (p *Peer) AliasKeysOf(device string) (count int) {
	for _, kept := range p.Aliases.table.Get() {
		for _, key := range kept.Keys {
			if kept.Keys.Holder(key.Chain).String() == device {
				count++
			}
		}
	}
	return count
}
