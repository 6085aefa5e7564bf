package await

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"harborline/internal/base/bubble"
)

func TestRingsAreKeptButNotCounted(t *testing.T) {
	b := NewBell()
	b.Ring()
	b.Ring()
	if first, second := b.Take(), b.Take(); !first || second {
		t.Errorf("two rings were taken as %v, %v", first, second)
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		short, long := Sleep(ctx, time.Second), Sleep(ctx, time.Hour)
		if short != nil || long == nil || Sleep(ctx, 0) == nil || time.Since(start) != time.Minute {
			t.Errorf("got %v and %v after %v", short, long, time.Since(start))
		}
	})
}

func TestBeatsFallTogetherWheneverTheirWaitsBegin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, start := WithBeat(t.Context()), time.Now()
		for i, work := range []time.Duration{0, time.Second, 4 * time.Second, time.Millisecond} {
			time.Sleep(work)
			if err := Beat(ctx, 5*time.Second); err != nil || time.Since(start) != time.Duration(i+1)*5*time.Second {
				t.Fatalf("beat %d came after %v: %v", i, time.Since(start), err)
			}
		}
	})
}

func TestLocksExcludeByKey(t *testing.T) {
	var locks Locks[int]
	var counts [2]int
	Range(1000, 8, func(i int) {
		if locks.Lock(t.Context(), i%2) == nil {
			counts[i%2]++
			locks.Unlock(i % 2)
		}
	})
	if counts != [2]int{500, 500} || len(locks.held) > 0 {
		t.Errorf("counted %v, with %d keys left", counts, len(locks.held))
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if first, second := locks.Lock(ended, 0), locks.Lock(ended, 0); first != nil || !errors.Is(second, context.Canceled) {
		t.Errorf("taking a key twice gave %v and %v", first, second)
	}
}

func TestRangeVisitsEachOnce(t *testing.T) {
	for _, workers := range []int{0, 1, 3, 200} {
		visits := make([]int, 100)
		Range(len(visits), workers, func(i int) { visits[i]++ })
		if slices.Min(visits) != 1 || slices.Max(visits) != 1 {
			t.Errorf("%d workers: %v", workers, visits)
		}
	}
}

func TestEachStopsAtTheFirstError(t *testing.T) {
	calls := 0
	err := Each(t.Context(), make([]int, 100), 1, func(context.Context, int) error {
		calls++
		return io.EOF
	})
	if !errors.Is(err, io.EOF) || calls > 2 {
		t.Errorf("got %v after %d calls", err, calls)
	}
}
