package guests

import (
	"context"
	"sync"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/sync/item"
)

// TendAsKeeper runs one round for a document's first share, and asks justChanged what a [Keeper] would answer.
func (s *Service) TendAsKeeper(ctx context.Context, at locate.Document, justChanged func(item.ResourceID) bool) error {
	return s.tend(ctx, s.linksOf(at)[0], new(sums), nil, justChanged)
}

// ErrTyping ends a round that waits for a pause.
var ErrTyping = errTyping

// HoldTurn keeps the [Keeper] from a document until release is called.
func (s *Service) HoldTurn(ctx context.Context, at locate.Document) (release func(), _ error) {
	return sync.OnceFunc(func() { s.turns.Unlock(at.Resource) }), s.turns.Lock(ctx, at.Resource)
}

// SlowRound runs one round for the first share of a document, and calls meanwhile once it has read both histories.
func (s *Service) SlowRound(ctx context.Context, at locate.Document, meanwhile func()) error {
	once := sync.OnceFunc(meanwhile)
	return s.KeepersRound(ctx, at, func(item.ResourceID) bool { once(); return false })
}

// KeepersRound is TendAsKeeper for a share whose turn the test holds.
func (s *Service) KeepersRound(ctx context.Context, at locate.Document, justChanged func(item.ResourceID) bool) error {
	r := s.newRound(ctx, s.linksOf(at)[0], new(sums))
	r.justChanged = justChanged
	return r.run(item.ID{})
}
