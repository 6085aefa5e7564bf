package memshare

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestWaitsItsTurnAndIsThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(10, 10, time.Minute)
		first, second := pool.Begin(t.Context()), pool.Begin(t.Context())
		if err := errors.Join(Take(first, Whole, 99), Take(first, Whole, 99), Take(second, Buffers, 10), Take(t.Context(), Whole, 1)); err != nil {
			t.Fatal(err)
		}
		if err := Take(second, Whole, 1); !errors.Is(err, ErrBusy) {
			t.Fatalf("beside one that has it all: %v", err)
		}
		time.AfterFunc(time.Second, func() {
			Release(first)
			Release(first)
		})
		if err := Take(second, Whole, 10); err != nil {
			t.Fatalf("after that has ended: %v", err)
		}
		if err := Take(first, Whole, 1); !errors.Is(err, ErrBusy) {
			t.Fatalf("a share came back twice: %v", err)
		}
	})
}
