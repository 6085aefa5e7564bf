package feed_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/sync/feed"
)

// Each cursor is compared with a queue of its own, which gets every entry from the first that it is extended to.
func TestACursorIsAQueueThatCostsNothing(t *testing.T) {
	luck := rand.New(rand.NewPCG(1, 2))
	var f feed.Feed[int]
	cursors, queues := make([]feed.Cursor, 5), make([][]int, 5)
	for entry := range 5000 {
		f.Append(entry, 10)
		oldest := entry + 1
		for i := range cursors {
			switch c, queue := &cursors[i], &queues[i]; luck.IntN(8) {
			case 0:
				f.Stop(c)
				*queue = nil
			case 1, 2:
				if f.Extend(c); len(*queue) == 0 {
					*queue = []int{entry}
				}
				for next := slices.Max(*queue) + 1; next <= entry; next++ {
					*queue = append(*queue, next)
				}
			default:
				if got, owed := f.Peek(*c); owed != (len(*queue) > 0) || owed && got != (*queue)[0] {
					t.Fatalf("the next is %d (%t), of %v", got, owed, *queue)
				} else if owed {
					f.Pass(c)
					*queue = (*queue)[1:]
				}
			}
			if got := slices.Collect(f.Owed(cursors[i])); !slices.Equal(got, queues[i]) {
				t.Fatalf("it is owed %v, and not %v", got, queues[i])
			} else if len(got) > 0 {
				if oldest = min(oldest, got[0]); f.Behind(cursors[i]) != 10*(entry+1-got[0]) {
					t.Fatalf("from %d to %d is %d bytes", got[0], entry, f.Behind(cursors[i]))
				}
			}
		}
		if f.Trim(math.MaxInt, math.MaxInt64); len(slices.Collect(f.All())) != entry+1-oldest {
			t.Fatalf("it holds %v, and the oldest that is owed is %d", slices.Collect(f.All()), oldest)
		}
	}
}

func TestOnlyACursorThatIsPastALimitIsLost(t *testing.T) {
	for name, trim := range map[string]func(*feed.Feed[int]){
		"entries": func(f *feed.Feed[int]) { f.Trim(4, math.MaxInt64) },
		"bytes":   func(f *feed.Feed[int]) { f.Trim(math.MaxInt, 40) },
	} {
		var f feed.Feed[int]
		var slow, later feed.Cursor
		for entry := range 5 {
			f.Append(entry, 10)
			if f.Extend(&slow); entry > 0 {
				f.Extend(&later)
			}
			if trim(&f); f.Lost(slow) != (entry == 4) || f.Lost(later) {
				t.Fatalf("%s: after entry %d, the cursors are lost: %t and %t", name, entry, f.Lost(slow), f.Lost(later))
			}
		}
		if f.Stop(&slow); !slices.Equal(slices.Collect(f.Owed(later)), []int{1, 2, 3, 4}) || !slices.Equal(slices.Collect(f.Older(15)), []int{2, 1}) {
			t.Errorf("%s: the other is owed %v, of which %v are old", name, slices.Collect(f.Owed(later)), slices.Collect(f.Older(15)))
		}
	}
}
