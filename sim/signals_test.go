package sim

import (
	"testing"
	"time"
)

func TestAHostsEchoesShowAQueueThatIsBeyondIt(t *testing.T) {
	w, n := newNewsroom(t, 3)
	host, queue := n.hosts[0], 400*time.Millisecond
	w.run(10 * time.Second)
	for _, want := range []time.Duration{0, queue} {
		host.uplink.delay = want / 2
		w.run(20 * time.Second)
		for _, other := range n.hosts[1:] {
			if got, echoed := host.node.Queues()[other.id]; !echoed || (got-want).Abs() > queue/4 {
				t.Errorf("%s's echoes show %v of %v", other, got, want)
			}
		}
	}
}
