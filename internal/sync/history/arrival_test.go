package history

import (
	"testing"

	"harborline/internal/base/flat"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

func TestMarksFromBeforeItemsHadDatesKeepTheirMeaning(t *testing.T) {
	var as Arrivals
	var found StoredArrivals
	item := func(ref store.Ref, came byte) layout.Stored {
		st, nothing := layout.Stored{Ref: ref}, flat.NewReader(nil)
		found.Came = came
		found.ReadItem(&as, &nothing, &st)
		return st
	}
	item(1, 0)
	if st := item(2, cameDirect); !st.Direct {
		t.Error("an item from a device is taken to be from a host")
	}
	item(3, cameWithoutLease)
	found.ReadRecord(&as, 4)
	found.ReadLeased(&as, 5)
	item(6, 0)
	found.ReadRecord(&as, 7)
	if first, second := found.LeasedAt[4], found.LeasedAt[7]; first != 2 || second != 6 {
		t.Errorf("in time for a revocation that came with no lease: up to %d; for one after its return: up to %d", first, second)
	}
}
