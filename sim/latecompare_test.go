package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// A comparison takes several messages. One that is given up on may still end, when a late message comes.
func TestAComparisonThatEndsAfterItsTimeoutLeavesNothingOut(t *testing.T) {
	w, n := newNewsroom(t, 1)
	var all []*write
	for i := range 200 {
		all = append(all, n.save(n.ada, n.root, fmt.Sprint("old", i)))
	}
	n.converge(time.Minute)
	w.net.withhold = func(from *end, _ []byte) bool { return from.owner == n.ben }
	for i := range 50 {
		n.write(n.ben, n.root, fmt.Sprint("apart", i))
	}
	w.run(2 * time.Second)
	n.ben.crash()
	for i := range 100 {
		all = append(all, n.save(n.ada, n.root, fmt.Sprint("missed", i)))
	}

	probed := map[protocol.Set]bool{}
	w.net.withhold = func(from *end, frame []byte) bool {
		_, m, _ := protocol.Decode(frame)
		compare, is := m.(*protocol.Compare)
		switch {
		case !is:
			return false
		case digest.IsProbe(compare.Data): // No second comparison makes up for the first.
			again := probed[compare.Set]
			probed[compare.Set] = true
			return again
		case from.owner == n.ben:
			w.after(6*time.Second, func() { from.transmit(frame) })
			return true
		}
		return false
	}
	n.ben.start()
	w.within(2*time.Minute, "it is in sync", func() bool { return n.status(n.ben).State == replicate.Synced })
	if !storedBy(all, n.ben)() {
		t.Error("it says that it is in sync, and lacks writes")
	}
}
