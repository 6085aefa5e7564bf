// Package memshare bounds the memory that a peer's requests take together.
//
// Code that is about to take much asks for it in its request's context, and waits its turn. The request keeps that share until [Release].
// Outside a request nothing waits.
package memshare

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// ErrBusy means that other requests kept the memory for too long.
var ErrBusy = errors.New("the peer is busy with other large requests")

// Use is what memory is for. Each has its own bound, so that streams go on while a large file is held.
type Use int

const (
	// Buffers are for a stream or a JSON body.
	Buffers Use = iota
	// Whole is for content that must all be in memory at once.
	Whole
	// Lists are apart from Buffers, so that no slow caller holds them up.
	Lists
	// Stored is apart from Whole for the same reason. It is for content from the peer's own store.
	Stored
	uses
)

// Pool is what requests share.
type Pool struct {
	size     [uses]int64
	free     [uses]*semaphore.Weighted
	patience time.Duration

	mu     sync.Mutex
	paused map[*pause]bool
	lines  map[line]*semaphore.Weighted
}

// NewPool returns one with so many bytes for each use. A request that has waited for patience is refused.
func NewPool(buffers, whole int64, patience time.Duration) *Pool {
	p := &Pool{size: [uses]int64{Buffers: buffers, Lists: buffers, Whole: whole, Stored: whole}, patience: patience, paused: map[*pause]bool{}, lines: map[line]*semaphore.Weighted{}}
	for use, size := range p.size {
		p.free[use] = semaphore.NewWeighted(size)
	}
	return p
}

type share struct {
	pool *Pool
	mu   sync.Mutex
	held [uses]int64
}

type shareKey struct{}

// Begin returns the context of a request, which must end with [Release].
func (p *Pool) Begin(ctx context.Context) context.Context {
	return context.WithValue(ctx, shareKey{}, &share{pool: p})
}

// InRequest reports whether ctx is a request's, so that [Take] may wait.
func InRequest(ctx context.Context) bool { return ctx.Value(shareKey{}) != nil }

// Take waits until the request may use n bytes, or all that there is if that is less.
// A request that has a share for that use keeps to it, since two that each waited for more would wait for each other.
func Take(ctx context.Context, use Use, n int64) error {
	s, ok := ctx.Value(shareKey{}).(*share)
	if !ok {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[use] > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, s.pool.patience, ErrBusy)
	defer cancel()
	n = min(n, s.pool.size[use])
	if !s.pool.free[use].TryAcquire(n) {
		go s.pool.endPauses(ctx, use)
		if s.pool.queue(ctx, use, n) != nil {
			return context.Cause(ctx)
		}
	}
	s.held[use] = n
	return nil
}

// TryTake is [Take] if that need not wait, and reports whether it is.
func TryTake(ctx context.Context, use Use, n int64) bool {
	s, ok := ctx.Value(shareKey{}).(*share)
	if !ok {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if n = min(n, s.pool.size[use]); s.held[use] == 0 && s.pool.free[use].TryAcquire(n) {
		s.held[use] = n
	}
	return s.held[use] > 0
}

// queue has requests of about one size stand in one line, and the lines take turns. So a small one is behind one large one, and not behind all.
func (p *Pool) queue(ctx context.Context, use Use, n int64) error {
	in := line{use, bits.Len64(uint64(n))}
	p.mu.Lock()
	if p.lines[in] == nil {
		p.lines[in] = semaphore.NewWeighted(1)
	}
	front := p.lines[in]
	p.mu.Unlock()
	if err := front.Acquire(ctx, 1); err != nil {
		return err
	}
	defer front.Release(1)
	return p.free[use].Acquire(ctx, n)
}

// line is where the requests wait whose sizes have so many bits.
type line struct {
	use  Use
	bits int
}

// Release gives back all that a request has taken. It may take again.
func Release(ctx context.Context) {
	s, ok := ctx.Value(shareKey{}).(*share)
	if !ok {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for use, n := range s.held {
		s.pool.free[use].Release(n)
	}
	clear(s.held[:])
}
