package metrics

import (
	"sync/atomic"
	"time"

	vm "github.com/VictoriaMetrics/metrics"
)

// Slow is a delay that one step of a delivery should seldom reach. It is the bound of a bucket.
const Slow = 256 * time.Millisecond

// Timing is a histogram of how long something takes. It also counts the slow cases for the log, which the library cannot tell.
type Timing struct {
	histogram *vm.PrometheusHistogram
	all, slow atomic.Uint64
}

// Observe counts one case.
func (t *Timing) Observe(took time.Duration) {
	t.histogram.Update(took.Seconds())
	if t.all.Add(1); took > Slow {
		t.slow.Add(1)
	}
}

// TakeSlowShare returns the share of the cases since the last call that were slow.
func (t *Timing) TakeSlowShare() float64 {
	return float64(t.slow.Swap(0)) / float64(max(t.all.Swap(0), 1))
}
