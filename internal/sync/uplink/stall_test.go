package uplink

import (
	"testing"
	"time"
)

func TestALossyPathIsFilledBehindAShortQueue(t *testing.T) {
	for _, mbit := range []float64{1, 4, 20} {
		b := newBench(mbit)
		b.loss = 0.04
		r := b.readers(1, CatchUp)[0]
		r.send(1 << 40)
		b.run(10 * time.Second)
		before := r.got
		b.queues = nil
		b.run(time.Minute)
		used, queue := float64(r.got-before)/60/b.rate, percentile(b.queues, 95)
		if t.Logf("at %v Mbit/s it uses %.2f of the link, behind a queue of %v", mbit, used, queue); used < 0.85 || queue > 120*time.Millisecond {
			t.Fail()
		}
	}
}

func TestALossyPathThatFallsSilentIsSentLittleMore(t *testing.T) {
	b := newBench(4)
	b.loss = 0.04
	r := b.readers(1, CatchUp)[0]
	r.send(1 << 40)
	b.run(10 * time.Second)
	before := r.got
	r.trip = time.Hour
	if b.run(time.Minute); float64(r.got-before) > b.rate || !b.Next().IsZero() {
		t.Errorf("it is sent %d bytes, and the next tick is at %v", r.got-before, b.Next())
	}
}
