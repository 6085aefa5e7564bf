// Package await holds the ways in which goroutines wait for each other and for
// time. Nothing here has a goroutine or a timer except during a call.
package await

import (
	"context"
	"time"
)

// Bell wakes one goroutine. Rings are not counted.
type Bell chan struct{}

// NewBell returns a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Take consumes a ring, and reports whether there was one.
func (b Bell) Take() bool {
	select {
	case <-b:
		return true
	default:
		return false
	}
}

// Wait returns after a ring or after d, and reports whether ctx is still live.
func (b Bell) Wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Sleep waits for d or until ctx ends, and returns the error of ctx.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		Bell(nil).Wait(ctx, d)
	}
	return ctx.Err()
}

type beatKey struct{}

// WithBeat returns a context in which [Beat] counts from now.
func WithBeat(ctx context.Context) context.Context {
	return context.WithValue(ctx, beatKey{}, time.Now())
}

// Beat is Sleep for routine work, and may end sooner: at the next multiple of every since [WithBeat].
// So a peer's routines wake it together.
func Beat(ctx context.Context, every time.Duration) error {
	if first, ok := ctx.Value(beatKey{}).(time.Time); ok && every > 0 {
		every -= time.Since(first) % every
	}
	return Sleep(ctx, every)
}

// Earliest returns the earlier of two times.
func Earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
