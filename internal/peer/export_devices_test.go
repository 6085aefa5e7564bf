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
