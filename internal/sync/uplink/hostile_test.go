package uplink

import (
	"testing"
	"time"
)

// A member who is the only one being sent anything can answer exactly as a slow uplink would.
func TestThePaceRecoversFromAFakedSlowUplink(t *testing.T) {
	for _, faked := range []float64{0.1, 1, 10} {
		b := newBench(100)
		actual, hostile, honest := b.rate, b.readers(8, Small), b.readers(40, Small)
		b.rate = faked * 1e6 / 8
		b.fanOut(hostile, 120)
		for _, r := range hostile {
			r.left = 0
		}
		b.run(10 * time.Second)
		b.rate, b.empty = actual, b.now
		fooled, seconds := b.Load(b.now).Capacity, 0
		for ; b.Load(b.now).Capacity != 0 && b.Load(b.now).Capacity < actual/2 && seconds < 600; seconds++ {
			b.fanOut(honest, 1)
		}
		t.Logf("faking %v Mbit/s set the pace to %.0f bytes a second, for %d s", faked, fooled, seconds)
		if seconds > 60 {
			t.Errorf("after a fake of %v Mbit/s, the pace takes %d s to recover", faked, seconds)
		}
	}
}
