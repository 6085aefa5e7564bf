package peer

import (
	"context"
	"sync"

	"harborline/internal/authority"
)

// documentLocks makes the check and the write of a conditional write one step,
// as far as this device's other conditional writes go. Any other write that
// slips between them becomes a concurrent version, and so is not lost either.
type documentLocks struct {
	mu   sync.Mutex
	held map[documentKey]chan struct{}
}

// documentKey is a scope, and a path or a resource ID.
type documentKey struct {
	scope authority.ScopeID
	name  string
}

func (l *documentLocks) lock(ctx context.Context, key documentKey) (unlock func(), err error) {
	for {
		l.mu.Lock()
		released, held := l.held[key]
		if !held {
			break
		}
		l.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer l.mu.Unlock()
	if l.held == nil {
		l.held = map[documentKey]chan struct{}{}
	}
	released := make(chan struct{})
	l.held[key] = released
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.held, key)
		close(released)
	}, nil
}
