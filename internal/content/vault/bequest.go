package vault

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An epoch is sealed to the recovery keys of those who own the space when it is made, and a horizon keeps
// later epochs from leading to it. So someone who becomes an owner later is given it by a bequest. Every holder of the scope
// gets those. So keys for someone who is not an owner yet are left with the hosts, in envelopes that the gate gives only to owners.
// Where there is no host they are in a bequest that is locked, so that it opens only with the succession itself.

// bequest is one that has come. The keyring's lock guards it.
type bequest struct {
	seal.Bequest
	// byOwner is set if its author owned the space, and so is believed about whom it is for.
	byOwner bool
	author  identity.DeviceID
	// secret is nil unless this device can open it.
	secret *seal.Secret
}

func (s *scope) registerBequest(it *item.Item) {
	sealed, err := seal.ParseBequest(it.Sealed)
	if err != nil || s.keys.bequests[it.ID] != nil {
		return
	}
	b := &bequest{Bequest: sealed, author: it.Author}
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { b.byOwner = g.OwnerAt(it.Author, it.Heads) })
	s.keys.bequests[it.ID] = b
}

// openBequests opens the epochs that bequests have for this device, or for the recovery key in use.
func (s *scope) openBequests() {
	k, domain := &s.keys, s.domain(seal.ForEpoch)
	if len(k.bequests) == 0 || !s.isOwner() {
		return
	}
	for _, b := range k.bequests {
		for i, id := range b.Epochs {
			e := k.epochs[id]
			if e == nil || e.secret != nil {
				continue
			}
			if b.secret == nil {
				if b.secret, _ = s.v.openBundle(domain, b.Bundle); b.secret == nil {
					break
				}
			}
			for _, key := range s.linkKeys(b) {
				if secret, err := domain.OpenLink(e.commitment, b.Links[i], key); err == nil {
					s.open(e, secret, nil)
					break
				}
			}
		}
	}
}

// linkKeys returns the secrets that may open the links of a bequest whose bundle is open.
func (s *scope) linkKeys(b *bequest) (keys []*seal.Secret) {
	if !b.Locked {
		return []*seal.Secret{b.secret}
	}
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { // Without the space, nothing unlocks it.
		for _, enactment := range g.Enactments() {
			keys = append(keys, s.domain(seal.ForEpoch).Unlock(b.secret, enactment))
		}
	})
	return keys
}

func (s *scope) isOwner() (owner bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { owner = g.IsOwner(s.v.me) })
	return owner
}

// bequeathToOwners makes sure, on an owner's device, that each owner's recovery key opens all that the device can.
func (s *scope) bequeathToOwners() error {
	var owners []identity.PersonID
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		if g.IsOwner(s.v.me) {
			owners = slices.Clone(g.Owners())
		}
	})
	_, err := s.bequeath(owners, nil)
	return err
}

// bequeathWhenCurrent waits until all of the scope is here, since a key that has yet to come may lead to the others.
func (s *scope) bequeathWhenCurrent() error {
	if s.owesBequest.Store(true); !s.v.node.Freshness(s.Space, s.ID).State.Current() {
		return nil
	}
	s.owesBequest.Store(false)
	err := s.bequeathToOwners()
	if err != nil {
		s.owesBequest.Store(true)
	}
	return err
}

// bequeath gives this device's keys to the devices and recovery keys of some people who read the scope, unless their recovery
// keys open them already, and returns the bequests. A device that is leaving locks them until its
// succession. It cannot be asked later, so it makes sure of the heirs' devices too.
func (s *scope) bequeath(heirs []identity.PersonID, until *authority.Enactment) (bequests []item.ID, _ error) {
	if len(heirs) == 0 {
		return nil, nil
	}
	s.bequeathing.Lock()
	defer s.bequeathing.Unlock()
	due, err := s.tipsLacking(s.keysOf(heirs, until != nil))
	if err != nil {
		return nil, err
	}
	for tips := range slices.Chunk(due, item.MaxLinks) {
		it, err := s.publish(item.Epoch, nil, false, func(body *item.Body) error {
			var epochs []item.ID
			var secrets []*seal.Secret
			for _, t := range tips {
				epochs, secrets = append(epochs, t.id), append(secrets, t.secret)
			}
			if domain, to := s.domain(seal.ForEpoch), s.keysOf(heirs, true); until != nil {
				body.Sealed = domain.LockedBequest(*until, epochs, secrets, to)
			} else {
				body.Sealed = domain.NewSecret().Bequest(epochs, secrets, to)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		s.withKeys(func(*keyring) { s.registerBequest(it) })
		bequests = append(bequests, it.ID)
	}
	return bequests, nil
}

// keysOf returns the recovery keys of those of some people who read the scope, and with devices their devices' keys too.
func (s *scope) keysOf(people []identity.PersonID, devices bool) []identity.EncryptionKey {
	var all keySet
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		for _, person := range people {
			if g.Level(person, s.ID) < authority.Read {
				continue
			}
			for _, chain := range g.Devices(person) {
				if all.add(chain.RecoveryKey()); devices {
					all.add(chain.EncryptionKey())
				}
			}
		}
	})
	return all.keys
}

// entrust seals this device's keys to some heirs, in envelopes for whoever owns the space, and returns those.
func (s *scope) entrust(heirs []identity.PersonID) (envelopes []item.ID, _ error) {
	to := s.keysOf(heirs, true)
	due, err := s.tipsLacking(to)
	for _, t := range due {
		for keys := range slices.Chunk(to, envelopesPerNote) {
			it, err := s.publish(item.Envelope, nil, false, func(body *item.Body) error {
				body.Epoch, body.To, body.Sealed = t.id, item.Owners(s.Space), t.secret.Bundle(keys).Append(nil)
				return nil
			})
			if err != nil {
				return nil, err
			}
			envelopes = append(envelopes, it.ID)
		}
	}
	return envelopes, err
}

// tryEntrusted opens an epoch of the locked keyring by such an envelope, if it can.
func (s *scope) tryEntrusted(e *epoch, envelope *item.Item) {
	if bundle, err := seal.ParseBundle(envelope.Sealed); err == nil && bundle.Commitment == e.commitment && s.isOwner() {
		if secret, err := s.v.openBundle(s.domain(seal.ForEpoch), bundle); err == nil {
			s.open(e, secret, nil)
		}
	}
}

// tipsLacking returns the tips that are not sealed to each of some keys.
func (s *scope) tipsLacking(keys []identity.EncryptionKey) (due []*tip, _ error) {
	for _, t := range s.tips() {
		sealed, err := s.sealedEpoch(t.id)
		if err != nil {
			return nil, err
		}
		served := sealed.Addresses()
		s.withKeys(func(k *keyring) {
			for _, b := range k.bequests {
				if b.byOwner && !b.Locked && slices.Contains(b.Epochs, t.id) {
					served = append(served, b.Addresses()...)
				}
			}
		})
		if slices.ContainsFunc(keys, func(key identity.EncryptionKey) bool { return !slices.Contains(served, seal.AddressOf(key)) }) {
			due = append(due, t)
		}
	}
	return due, nil
}

// Bequeath gives all this device's keys to the people who are about to own a space in its person's place, in those
// scopes that they read already. It returns the items that must be saved before it loses access: those of scopes with a horizon.
// The signature until is one that the succession will carry, and that has yet to leave this device.
func (v *Vault) Bequeath(space authority.SpaceID, heirs []identity.PersonID, until authority.Enactment) (bequests []item.ID, _ error) {
	give := (*scope).entrust
	_ = v.node.Graph(space, func(g *authority.Graph) { // Without the space, there are no scopes either.
		if len(g.Hosts()) == 0 {
			give = func(s *scope, heirs []identity.PersonID) ([]item.ID, error) { return s.bequeath(heirs, &until) }
		}
	})
	scopes, err := v.privateScopes(space)
	for _, s := range scopes {
		given, failed := give(s, heirs)
		if err = errors.Join(err, failed); s.hasHorizon() {
			bequests = append(bequests, given...)
		}
	}
	return bequests, err
}
