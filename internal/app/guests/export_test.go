package guests

import (
	"context"

	"harborline/internal/app/locate"
	"harborline/internal/sync/item"
)

// TendAsKeeper runs one round for a document's first share, and asks justChanged what a [Keeper] would answer.
func (s *Service) TendAsKeeper(ctx context.Context, at locate.Document, justChanged func(item.ResourceID) bool) error {
	return s.tend(ctx, s.linksOf(at)[0], new(sums), nil, justChanged)
}

// ErrTyping ends a round that waits for a pause.
var ErrTyping = errTyping
