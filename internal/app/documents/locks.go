package documents

import (
	"context"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// documentKey is a path in a scope, or a resource.
type documentKey struct {
	scope    authority.ScopeID
	path     string
	resource item.ResourceID
}

// lockDocument makes the check and the write of a conditional write one step, as far as this device's
// other conditional writes go, however they name the document. It takes the path first.
func (s *Service) lockDocument(ctx context.Context, in vault.Scope, w vault.Write) (unlock func(), err error) {
	var held []documentKey
	unlock = func() {
		for _, key := range held {
			s.writing.Unlock(key)
		}
	}
	lock := func(key documentKey) {
		if err = s.writing.Lock(ctx, key); err == nil {
			held = append(held, key)
		} else {
			unlock()
		}
	}
	if w.Resource == (item.ResourceID{}) {
		if lock(documentKey{scope: in.ID, path: w.Path}); err != nil {
			return nil, err
		}
		current, _ := s.Finder.Current(in, w) // The write's own check reports a failure.
		w.Resource = current.Resource
	}
	if w.Resource != (item.ResourceID{}) {
		lock(documentKey{resource: w.Resource})
	}
	return unlock, err
}
