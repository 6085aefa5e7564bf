package health

import (
	"testing"
	"time"

	"harborline/internal/identity"
)

func TestAQueueIsThisPeersOnlyIfMostOthersSeeIt(t *testing.T) {
	for _, c := range []struct {
		seen []time.Duration
		want time.Duration
	}{{nil, 0}, {[]time.Duration{900}, 0}, {[]time.Duration{900, 1}, 1}, {[]time.Duration{900, 1, 2, 800}, 2}, {[]time.Duration{900, 1, 700}, 700}} {
		queues := map[identity.DeviceID]time.Duration{}
		for i, queue := range c.seen {
			queues[identity.DeviceID{byte(i)}] = queue
		}
		if got := sharedQueue(queues); got != c.want {
			t.Errorf("of %d it is %d, not %d", c.seen, got, c.want)
		}
	}
}
