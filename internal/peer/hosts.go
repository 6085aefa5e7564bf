package peer

import (
	"harborline/internal/identity"
	"harborline/schema"
)

// ownersKey reads the person's recovery secret, and returns the key of the identity that this peer acts for.
func (p *Peer) ownersKey(secret string) (*identity.Recovery, error) {
	person := p.everyday()
	key, err := person.Devices.OwnRecovery(secret)
	if secret == "" && schema.CodeOf(err) == schema.CodeForbidden {
		return nil, schema.Errorf(schema.CodeForbidden, "nothing was changed: this takes your recovery file or secret, or a stolen device could do it").
			WithHint("pass --recovery-file FILE, or - to type the secret; without it, the operator of a host that is left can run `harborline host release`")
	}
	if err != nil || person == p {
		return key, err
	}
	kept, _ := person.aliases.table.Lookup(p.device.Person())
	return kept.Open(key)
}
