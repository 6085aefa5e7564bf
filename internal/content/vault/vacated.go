package vault

import (
	"context"
	"sync"

	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A device that renames a document and puts another at its path has probably saved the next draft. The two stay apart, but the new one's nonce
// names the old if that rename is still unsaved. It is then sent only after the old one has been settled.

// maxVacated is how many such paths a scope remembers.
const maxVacated = 1024

// vacated has this device's latest renames since it started, by the path that each has left.
type vacated struct {
	mu sync.Mutex
	by map[string]rename
}

type rename struct {
	resource item.ResourceID
	version  item.ID
}

// noteVacated follows each write.
func (e *edit) noteVacated(written *item.Item) {
	if e.base == nil || e.s.public || e.meta.Deleted || e.meta.Path == e.base.Path {
		return
	}
	v := &e.s.vacated
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.by == nil || len(v.by) == maxVacated {
		v.by = map[string]rename{}
	}
	v.by[e.base.Path] = rename{written.Resource, written.ID}
}

// SequelSeed is for a caller that fixes the ID of a new document. It returns a seed if the path is such a one, and otherwise zero.
func (v *Vault) SequelSeed(in Scope, path string) (seed [32]byte) {
	if s, err := v.scope(in); err == nil {
		seed = s.following(path)
	}
	return seed
}

// following returns the nonce for a new document at such a path, and otherwise zero.
func (s *scope) following(path string) (nonce [32]byte) {
	s.vacated.mu.Lock()
	last, found := s.vacated.by[path]
	delete(s.vacated.by, path)
	s.vacated.mu.Unlock()
	if found && s.v.node.Writes.State(s.Space, last.version) < replicate.Saved {
		return item.SequelNonce(last.resource)
	}
	return nonce
}

// RemoveAgain is [Vault.RemoveSeen] for a deletion that stands for one of this device's own.
func (v *Vault) RemoveAgain(ctx context.Context, in Scope, w Write) (Entry, error) {
	return v.removeSeen(ctx, in, w, false)
}
