package await

import (
	"context"
	"sync"
)

// Locks is a mutex for each key. The zero value is ready, and only held keys take memory.
type Locks[K comparable] struct {
	mu sync.Mutex
	// held has a channel only once somebody waits.
	held map[K]chan struct{}
}

// Lock takes key, unless ctx ends first.
func (l *Locks[K]) Lock(ctx context.Context, key K) error {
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
		select {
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
