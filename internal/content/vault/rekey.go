package vault

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Rekey gives a new epoch to each scope of the space whose keys a cut has
// exposed. Call it after a local cut, so that other writers need not.
func (v *Vault) Rekey(space authority.SpaceID) error {
	scopes, err := v.privateScopes(space)
	for _, s := range scopes {
		if len(s.tips()) > 0 {
			t, failed := s.cleanKey(nil, false)
			if failed == nil {
				failed = s.nameEpochsInUse(t)
			}
			if !errors.Is(failed, ErrForbidden) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// writeKey returns a clean epoch, and makes one if there is none and none is coming. If the caller
// gives the authority heads of its stamp, the answer is remembered for them.
func (s *scope) writeKey(heads []authority.RecordID) (*tip, error) {
	if t := s.cleanTip(heads, false); t != nil {
		return t, nil
	}
	s.admitHeldEpochs()
	if err := s.awaitNextKey(context.Background()); err != nil {
		return nil, err
	}
	return s.cleanKey(heads, false)
}

// admitHeldEpochs looks for somebody's new epoch, which may be in the Node with its event still on the way.
func (s *scope) admitHeldEpochs() {
	held := s.v.node.Reader.Items(s.Space, s.ID, item.Epoch)
	s.withKeys(func(*keyring) {
		for _, id := range held {
			s.epoch(id)
		}
	})
}

// cleanKey is writeKey for either kind of epoch, and waits for nobody.
func (s *scope) cleanKey(heads []authority.RecordID, history bool) (*tip, error) {
	if t := s.cleanTip(heads, history); t != nil {
		return t, nil
	}
	s.making.Lock()
	defer s.making.Unlock()
	s.admitHeldEpochs()
	if t := s.cleanTip(heads, history); t != nil {
		return t, nil
	}
	return s.makeEpoch(history)
}

// cleanTip returns an epoch whose maker may still have it, and that knew of every horizon
// and of every cut that cost the scope a reader; or nil.
func (s *scope) cleanTip(heads []authority.RecordID, history bool) (clean *tip) {
	s.withKeys(func(k *keyring) {
		if k.clean == nil || heads == nil || !slices.Equal(k.cleanAt, heads) {
			k.clean, k.cleanAt = nil, heads
			_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
				if i := slices.IndexFunc(k.tips, func(t *tip) bool { return s.isClean(g, t, history) }); i >= 0 {
					k.clean = k.tips[i]
				}
			})
		}
		clean = k.clean
	})
	return clean
}

func (s *scope) isClean(g *authority.Graph, t *tip, history bool) bool {
	return t.history == history && g.Clean(s.ID, t.heads) && !g.Behind(s.ID, t.heads) && g.MayOpen(t.maker, s.ID, t.heads, history)
}

// makeEpoch publishes a new epoch. Every holder of the scope gets that, so it is sealed only to the maker and the owners,
// who must be able to open whatever is saved. Each other reader gets an envelope, which the gate can withhold.
func (s *scope) makeEpoch(history bool) (*tip, error) {
	var secret *seal.Secret
	var others []identity.DeviceID
	it, err := s.publish(item.Epoch, nil, false, func(body *item.Body) error {
		var readers []identity.Chain
		var owners []identity.PersonID
		tips := slices.Clone(s.tips())
		if err := s.v.node.Graph(s.Space, func(g *authority.Graph) {
			if readers, owners = g.Readers(s.ID), g.Owners(); history {
				readers = slices.DeleteFunc(slices.Clone(readers), func(r identity.Chain) bool { return !g.MayOpen(r.Device(), s.ID, body.Heads, true) })
			}
			// It leads only to the epochs that all its readers may have, now and later.
			tips = slices.DeleteFunc(tips, func(t *tip) bool { return history || t.history || g.Behind(s.ID, t.heads) })
		}); err != nil {
			return err
		}
		others = nil
		var inline keySet
		inline.addBoth(s.v.config.Device.Chain())
		for _, reader := range readers {
			if slices.Contains(owners, reader.Person()) {
				inline.addBoth(reader)
			} else if reader.Device() != s.v.me {
				others = append(others, reader.Device())
			}
		}
		var earlier []*seal.Secret
		for _, t := range tips[:min(len(tips), item.MaxLinks)] {
			body.Parents, earlier = append(body.Parents, t.id), append(earlier, t.secret)
		}
		secret = s.domain(seal.ForEpoch).NewSecret()
		if history {
			body.Sealed = secret.HistoryEpoch(inline.keys)
		} else {
			body.Sealed = secret.Epoch(earlier, inline.keys)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.withKeys(func(*keyring) {
		if e := s.register(it); e != nil {
			s.open(e, secret, it)
		}
	})
	made := &tip{it.ID, s.v.me, secret, it.Heads, history}
	everyone := len(others) <= maxPromptReaders && s.sendEnvelopes(made, others) == nil
	// A grant that arrived since the readers were listed found no epoch to act on.
	unchanged := false
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { unchanged = slices.Equal(g.Heads(), it.Heads) })
	if !everyone || !unchanged {
		s.later(func(o *owed) { o.everyone = true })
	}
	return made, nil
}

// keySet lists encryption keys once each, in order.
type keySet struct {
	keys []identity.EncryptionKey
	seen map[seal.Address]bool
}

func (k *keySet) add(key identity.EncryptionKey) {
	if k.seen == nil {
		k.seen = map[seal.Address]bool{}
	}
	if address := seal.AddressOf(key); !k.seen[address] {
		k.keys, k.seen[address] = append(k.keys, key), true
	}
}

// addBoth adds a device's key and its person's recovery key.
func (k *keySet) addBoth(chain identity.Chain) {
	k.add(chain.EncryptionKey())
	k.add(chain.RecoveryKey())
}
