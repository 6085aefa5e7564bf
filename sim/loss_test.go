package sim

import (
	"fmt"
	"testing"
	"time"
)

// stall holds up all that one peer sends to another, as TCP does until it sends a lost last packet again.
func stall(from, to *peer, d time.Duration) {
	for _, e := range from.ends {
		if e.other.owner == to {
			e.arriveAt = from.w.now.Add(d)
		}
	}
}

func TestASaveDoesNotWaitForALostPacket(t *testing.T) {
	for _, size := range []int{2_000, 20_000, 50_000} {
		for _, lost := range []string{"write", "receipt"} {
			t.Run(fmt.Sprint(lost, size), func(t *testing.T) {
				w, n := newNewsroom(t, 3)
				n.ada.uplink.rate = mbit(10)
				w.within(time.Second, "an earlier write is saved", n.writeSized(n.ada, "story", 40_000).isSaved)
				w.run(5 * time.Second)
				if primary := n.primaryOf(n.ada); lost == "write" {
					stall(n.ada, primary, time.Second)
				} else {
					stall(primary, n.ada, time.Second)
				}
				w.within(250*time.Millisecond, "saved", n.writeSized(n.ada, "story", size).isSaved)
			})
		}
	}
}
