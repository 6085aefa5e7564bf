package uplink

import (
	"cmp"
	"time"
)

// Class is how urgent some content is. What is more urgent still, such as a new
// authority record, a receipt or a ping, is small and waits for nothing.
type Class uint8

// The classes, most urgent first.
const (
	// Across is a small live write for another host, whose relays have yet to get it.
	Across Class = iota
	// Onward is one for any other peer that will pass it on.
	Onward
	// Small is a small live write for a reader.
	Small
	// Late is any of those once it has waited for too long.
	Late
	// Fellow is all that another host lacks. Until it has a write's ancestors, none of its relays and readers gets that write.
	Fellow
	// Upstream is what would be Late or Large for a relay, whose own readers are waiting for it.
	Upstream
	// Large is a large live write, or something that was asked for.
	Large
	// CatchUp is a backlog or an import.
	CatchUp
	classCount
)

// After returns the class of a small live write that has waited so long. With floods set, its space is known to bring more than the uplink can carry.
func (s *Scheduler) After(class Class, waited time.Duration, floods bool) Class {
	if waited >= latest || waited >= lateAfter && (floods || !s.gauge.full || waited >= seconds(lateBehind, s.gauge.estimate)) {
		return Late
	}
	return class
}

// first reports whether the class goes before all that follow it. The others share what is left.
func (c Class) first() bool { return c < Late }

var weights = [classCount]float64{Late: lateWeight, Fellow: fellowWeight, Upstream: upstreamWeight, Large: largeWeight, CatchUp: catchUpWeight}

// Flow is what one space has had of a Queue. The zero value has had nothing.
type Flow struct{ finish [classCount - Late]float64 }

// Request is a wish to send some bytes.
type Request struct {
	Class Class
	Flow  *Flow
	// Serial orders small writes. The lower was queued earlier.
	Serial uint64
	Bytes  int
}

// Queue orders requests. Small writes go first come, first served, since sharing would make
// every write's last reader wait longer. The rest is start-time fair queueing among flows and classes.
type Queue struct{ virtual float64 }

// Before reports whether a should go before b. Of equals, the caller takes the one that has waited longer.
func (q *Queue) Before(a, b Request) bool {
	if a.Class.first() || b.Class.first() {
		return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Serial, b.Serial)) < 0
	}
	return cmp.Or(cmp.Compare(q.start(a), q.start(b)), cmp.Compare(a.Class, b.Class)) < 0
}

func (q *Queue) start(r Request) float64 { return max(q.virtual, r.Flow.finish[r.Class-Late]) }

// Serve counts a request against its flow.
func (q *Queue) Serve(r Request) {
	if !r.Class.first() {
		q.virtual = q.start(r)
		r.Flow.finish[r.Class-Late] = q.virtual + float64(r.Bytes)/weights[r.Class]
	}
}
