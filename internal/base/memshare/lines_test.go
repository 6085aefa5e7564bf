package memshare

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASmallRequestIsBehindOneLargeOneAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large, crowd = 8, 30
		pool, served := NewPool(large, large, time.Hour), make(chan int)
		ask := func(number int, size int64) context.Context {
			ctx := pool.Begin(t.Context())
			go func() {
				if Take(ctx, Buffers, size) == nil {
					served <- number
				}
			}()
			synctest.Wait()
			return ctx
		}
		var requests []context.Context
		for number := range crowd {
			requests = append(requests, ask(number, large))
		}
		requests = append(requests, ask(crowd, 1))
		want := []int{0, 1, crowd}
		for number := 2; number < crowd; number++ {
			want = append(want, number)
		}
		for turn, number := range want {
			if got := <-served; got != number {
				t.Fatalf("turn %d went to request %d, not %d", turn, got, number)
			}
			Release(requests[number])
		}
	})
}
