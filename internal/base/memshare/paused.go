package memshare

import (
	"context"
	"errors"
	"time"

	"harborline/internal/base/await"
)

// A caller that stops sending or reading keeps its request's share. That harms nobody until another request waits for it.
// Then the request that has been paused longest is ended, once it has been so for a sixth of the pool's patience.

// ErrPaused means that a request was ended so.
var ErrPaused = errors.New("the transfer was paused while other large requests needed its memory")

// pause is one wait for a caller.
type pause struct {
	since time.Time
	held  [uses]int64
	abort func()
}

// AwaitCaller runs a read from a request's caller, or a write to it. Abort must make that fail.
func AwaitCaller(ctx context.Context, abort func(), transfer func() (int, error)) (int, error) {
	s, ok := ctx.Value(shareKey{}).(*share)
	if !ok {
		return transfer()
	}
	s.mu.Lock()
	p, waiting := s.pool, &pause{time.Now(), s.held, abort}
	s.mu.Unlock()
	p.mu.Lock()
	p.paused[waiting] = true
	p.mu.Unlock()

	n, err := transfer()

	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.paused[waiting] {
		return n, ErrPaused
	}
	delete(p.paused, waiting)
	return n, err
}

// endPauses ends paused requests one by one, until ctx ends.
func (p *Pool) endPauses(ctx context.Context, use Use) {
	for await.Sleep(ctx, p.patience/60) == nil {
		p.mu.Lock()
		var longest *pause
		for waiting := range p.paused {
			if waiting.held[use] > 0 && (longest == nil || waiting.since.Before(longest.since)) {
				longest = waiting
			}
		}
		if longest != nil && time.Since(longest.since) >= p.patience/6 {
			delete(p.paused, longest)
			longest.abort()
		}
		p.mu.Unlock()
	}
}
