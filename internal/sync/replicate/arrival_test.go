package replicate

import (
	"testing"

	"harborline/internal/base/flat"
	"harborline/internal/sync/store"
)

func TestMarksFromBeforeItemsHadDatesKeepTheirMeaning(t *testing.T) {
	var as arrivals
	var found storedArrivals
	item := func(ref store.Ref, came byte) stored {
		st, nothing := stored{ref: ref}, flat.NewReader(nil)
		found.came = came
		found.readItem(&as, &nothing, &st)
		return st
	}
	item(1, 0)
	if st := item(2, cameDirect); !st.direct {
		t.Error("an item from a device is taken to be from a host")
	}
	item(3, cameWithoutLease)
	found.readRecord(&as, 4)
	found.readLeased(&as, 5)
	item(6, 0)
	found.readRecord(&as, 7)
	if first, second := found.leasedAt[4], found.leasedAt[7]; first != 2 || second != 6 {
		t.Errorf("in time for a cut that came with no lease: up to %d; for one after its return: up to %d", first, second)
	}
}
