package vault

import (
	"context"
	"sync"

	"harborline/internal/item"
)

// turns makes this device's writes to one path or one resource follow each
// other, so that they never conflict among themselves. A write that needs both
// takes the path first.
type turns struct {
	mu sync.Mutex
	// taken has a channel only once somebody waits.
	taken map[turn]chan struct{}
}

type turn struct {
	scope    *scope
	path     string
	resource item.ResourceID
}

func (t *turns) take(ctx context.Context, key turn) error {
	for {
		t.mu.Lock()
		over, busy := t.taken[key]
		if busy && over == nil {
			over = make(chan struct{})
		}
		if t.taken == nil {
			t.taken = map[turn]chan struct{}{}
		}
		t.taken[key] = over
		t.mu.Unlock()
		if !busy {
			return nil
		}
		select {
		case <-over:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (t *turns) end(key turn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if over := t.taken[key]; over != nil {
		close(over)
	}
	delete(t.taken, key)
}
