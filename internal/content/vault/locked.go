package vault

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

var errLocked = fmt.Errorf("its latest version cannot be read: %w", ErrNoKey)

// Locked counts the documents of a scope whose latest version waits for its key.
// While there are any, a listing may be short or out of date.
func (v *Vault) Locked(in Scope) int {
	s, err := v.scope(in)
	if err != nil || s.public {
		return 0
	}
	return len(s.lockedDocuments())
}

// Unnamed returns an error if a scope has a document whose path is unknown, because it cannot be read from this device's store.
func (v *Vault) Unnamed(in Scope) (failure error) {
	s, err := v.scope(in)
	if err != nil {
		return err
	}
	failure = v.node.Reader.Unlisted(in.Space, in.ID)
	s.withPaths(func(x *pathIndex) {
		for resource, err := range x.unread {
			if x.slots[resource] == nil {
				failure = fmt.Errorf("the document %s cannot be read: %w", resource, err)
			}
		}
	})
	return failure
}

func (s *scope) lockedDocuments() (locked []item.ResourceID) {
	if s.lacksEpochs() || s.v.node.Freshness(s.Space, s.ID).HistoryToCome {
		s.withPaths(func(x *pathIndex) { locked = slices.Collect(maps.Keys(x.locked)) })
	}
	return slices.DeleteFunc(locked, func(resource item.ResourceID) bool {
		shown, _ := s.view(resource)
		return !shown.locked
	})
}

// awaitsKeyOf reports whether someone may yet supply the key of a locked version. Only a key that its maker
// is known to have spoilt is given up, once they have been removed. It would otherwise close the scope for good.
func (s *scope) awaitsKeyOf(id item.ID) bool {
	it, err := s.item(item.Version, id)
	if err != nil {
		return !errors.Is(err, ErrNotFound)
	}
	epoch, err := s.item(item.Epoch, it.Epoch)
	if err != nil || epoch.Stub {
		return true
	}
	sealed, err := seal.ParseEpoch(epoch.Sealed, len(epoch.Parents))
	return err == nil && (s.v.level(s.Scope, epoch.Author) >= authority.Read || !s.isSpoilt(epoch, sealed.Addresses()))
}

// isSpoilt reports whether an epoch that did not open is not as honest devices make them:
// it claims to be sealed to this device, or it is not sealed to someone who owned the space.
func (s *scope) isSpoilt(epoch *item.Item, sealedTo []seal.Address) (spoilt bool) {
	rereading := false
	s.withKeys(func(k *keyring) { rereading = k.unread[epoch.ID] })
	if slices.Contains(sealedTo, seal.AddressOf(s.v.config.Device.EncryptionKey())) {
		return !rereading && !s.hasSecret(epoch.ID)
	}
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		for _, owner := range g.Owners() {
			spoilt = spoilt || slices.ContainsFunc(g.Devices(owner), func(chain identity.Chain) bool {
				return g.OwnerAt(chain.Device(), epoch.Heads) && !slices.Contains(sealedTo, seal.AddressOf(chain.RecoveryKey()))
			})
		}
	})
	return spoilt
}

// isPassing reports whether a read failed for a reason that says nothing about what was read, and that no repair will announce the end of.
func isPassing(err error) bool { return isUnread(err) && !errors.Is(err, replicate.ErrDamaged) }

// isAwaited reports whether a read failed in a way that is expected to end, by itself or by a repair.
func isAwaited(err error) bool { return isUnread(err) && !errors.Is(err, replicate.ErrBeyondRepair) }

// isUnread reports whether an error leaves it unknown what an item says, though its key may be here.
func isUnread(err error) bool {
	return err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrNoKey) && !errors.Is(err, document.ErrInvalid)
}
