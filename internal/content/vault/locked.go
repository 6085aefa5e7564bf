package vault

import (
	"fmt"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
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

func (s *scope) lockedDocuments() (locked []item.ResourceID) {
	lacksKeys := false
	s.withKeys(func(k *keyring) { lacksKeys = len(k.locked) > 0 || !k.closedAt.IsZero() })
	if lacksKeys || s.v.node.Freshness(s.Space, s.ID).HistoryToCome {
		s.withPaths(func(x *pathIndex) { locked = slices.Collect(maps.Keys(x.locked)) })
	}
	return slices.DeleteFunc(locked, func(resource item.ResourceID) bool {
		shown, _ := s.view(resource)
		return !shown.locked
	})
}

// awaitsKeyOf reports whether the key of a locked version is still expected. It
// is not once the epoch's maker has been removed and no reader has supplied it in
// good time. Otherwise a key that nobody can open would close the scope for good.
func (s *scope) awaitsKeyOf(id item.ID) (awaits bool) {
	it, err := s.item(item.Version, id)
	if err != nil {
		return false
	}
	s.withKeys(func(*keyring) {
		e := s.epoch(it.Epoch)
		awaits = e != nil && (s.v.level(s.Scope, e.maker) >= authority.Read || s.v.config.Now().Sub(e.lockedAt) < orphanKeyExpectedFor)
	})
	return awaits
}
