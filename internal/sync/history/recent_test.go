package history

import (
	"slices"
	"testing"
)

func TestRecentKeepsBetweenHalfOfTheCarriedItemsAndAll(t *testing.T) {
	for name, keysBetween := range map[string]uint64{"versions alone": 0, "among many keys": 2 * carriedItems} {
		t.Run(name, func(t *testing.T) {
			const archived = firstSeq + 1000
			var r Recent
			var added []uint64
			for seq := uint64(archived + 1); len(added) < 3*carriedItems; seq += 1 + keysBetween {
				r.add(seq)
				added = append(added, seq)
				old, _ := slices.BinarySearch(added, r.From+1)
				if count := len(added) - old; count < min(len(added), carriedItems/2) || count > carriedItems {
					t.Fatalf("%d of %d are recent", count, len(added))
				}
				if r.From < archived {
					t.Fatalf("after %d, what was archived before them is recent", len(added))
				}
			}
		})
	}
}
