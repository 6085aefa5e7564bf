package documents

import (
	"context"

	"harborline/internal/authority"
)

// documentKey is a scope, and a path or a resource ID.
type documentKey struct {
	scope authority.ScopeID
	name  string
}

// lockDocument makes the check and the write of a conditional write one step,
// as far as this device's other conditional writes go. Any other write that
// slips between them becomes a concurrent version, and so is not lost either.
func (s *Service) lockDocument(ctx context.Context, key documentKey) (unlock func(), err error) {
	if err := s.writing.Lock(ctx, key); err != nil {
		return nil, err
	}
	return func() { s.writing.Unlock(key) }, nil
}
