package audience

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"harborline/internal/sync/item"
)

func TestEachHandoutIsOnAShelfBeforeItIsReadAndStaysOnOne(t *testing.T) {
	const readers, each = 32, 100 // enough to fill every shelf
	var mu sync.Mutex
	var shelves [Shelves][]Handout
	copies, writes := map[item.ID]int{}, 0
	h := NewHandouts(nil)
	h.KeepWith(nil, Keeper{Fit: func(Handout) bool { return true }, Write: func(shelf int, list []Handout) bool {
		mu.Lock()
		defer mu.Unlock()
		if writes++; shelf < Shelves-1 && writes%5 == 0 {
			return false // The disk has no room for a large file.
		}
		for _, out := range list {
			copies[out.Version]++
		}
		for _, out := range shelves[shelf] {
			if copies[out.Version]--; copies[out.Version] == 0 {
				t.Errorf("a crash now would lose %s", out.Head)
			}
		}
		shelves[shelf] = slices.Clone(list)
		return true
	}})
	var all sync.WaitGroup
	for reader := range readers {
		all.Go(func() {
			for i := range each {
				out := Handout{Version: item.ID{byte(reader / 2), byte(i)}, Head: fmt.Append(nil, reader/2, i)} // Two read each.
				h.store(h.add(out))
				if mu.Lock(); copies[out.Version] == 0 {
					t.Errorf("%s is read before it is stored", out.Head)
				}
				mu.Unlock()
			}
		})
	}
	if all.Wait(); len(shelves[0]) == 0 {
		t.Error("the first shelf was never written")
	}
}
