package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/tools/slow"
)

// The hosts' answers wait behind each other on the device's own link, so one that seems silent has usually sent already.
func TestADeviceOnASlowLinkGetsEachLargeItemOnce(t *testing.T) {
	slow.Test(t)
	for _, rate := range []float64{0.5, 2} {
		w, n := newNewsroom(t, 3)
		n.ada.node.Commit()
		n.ada.crash()
		const documents, size = 8, 700_000
		for i := range documents {
			_, err := n.tryWrite(n.ben, n.root, fmt.Sprint("large", i), size)
			w.must(err)
		}
		w.run(10 * time.Second)
		clear(n.ada.received)
		n.ada.downlink.rate = mbit(rate)
		n.ada.start()
		n.converge(5 * time.Minute)
		for id, times := range n.ada.received {
			if times > 1 && len(w.items[id].Blobs) > 0 {
				t.Errorf("at %v Mbit/s, %.6s came %d times", rate, id, times)
			}
		}
	}
}
