package await

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Range calls do for 0 to n-1, on at most workers goroutines, of which the caller's is one.
func Range(n, workers int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var others sync.WaitGroup
	for range min(n, workers) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// Each calls do for the items, at most workers at a time. The first error, or
// the end of ctx, cancels the calls in progress and skips the rest.
func Each[T any](ctx context.Context, items []T, workers int, do func(context.Context, T) error) error {
	group, during := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, item := range items {
		if during.Err() == nil {
			group.Go(func() error { return do(during, item) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
