package await

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrBusy is a wait for a lock that outlasted the patience of its context.
var ErrBusy = errors.New("another write to it is still under way")

type patienceKey struct{}

// WithPatience returns a context in which no wait for one of some [Locks] lasts longer than a limit.
func WithPatience(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, limit)
}

// Locks is a mutex for each key. The zero value is ready, and only held keys take memory.
type Locks[K comparable] struct {
	mu sync.Mutex
	// held has a channel only once somebody waits.
	held map[K]chan struct{}
}

// Lock takes key, unless ctx or its patience ends first.
func (l *Locks[K]) Lock(ctx context.Context, key K) error {
	var impatient <-chan time.Time
	for {
		l.mu.Lock()
		released, busy := l.held[key]
		if busy && released == nil {
			released = make(chan struct{})
		}
		if l.held == nil {
			l.held = map[K]chan struct{}{}
		}
		l.held[key] = released
		l.mu.Unlock()
		if !busy {
			return nil
		}
		if limit, ok := ctx.Value(patienceKey{}).(time.Duration); ok && impatient == nil {
			impatient = time.After(limit)
		}
		select {
		case <-impatient:
			return ErrBusy
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Unlock releases a key that Lock took.
func (l *Locks[K]) Unlock(key K) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if released := l.held[key]; released != nil {
		close(released)
	}
	delete(l.held, key)
}
