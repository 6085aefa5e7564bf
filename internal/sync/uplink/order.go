package uplink

import (
	"cmp"
	"slices"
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
	// Stock is a backlog for a relay, whose one copy serves many readers.
	Stock
	// CatchUp is any other backlog, or an import.
	CatchUp
	classCount
)

// After returns the class of a small live write that has waited so long. With floods set, its space is known to bring more than the uplink can carry.
func (s *Scheduler) After(class Class, waited time.Duration, floods bool) Class {
	if waited >= latest || waited >= lateAfter && (floods || !s.gauge.full) {
		return Late
	}
	return class
}

// first reports whether the class goes before all that follow it. The others share what is left.
func (c Class) first() bool { return c < Late }

// backlog reports whether no new write waits for the class.
func (c Class) backlog() bool { return c >= Stock }

var weights = [classCount]float64{
	Late: lateWeight, Fellow: fellowWeight, Upstream: upstreamWeight, Large: largeWeight, Stock: stockWeight, CatchUp: catchUpWeight,
}

// Flow is what one space has had of a Queue. The zero value has had nothing.
type Flow struct{ finish [classCount - Late]float64 }

// Request is a wish to send some bytes.
type Request struct {
	Class Class
	Flow  *Flow
	// Serial orders small writes. The lower was queued earlier.
	Serial uint64
	Bytes  int
	// Waited is how long a small write has been queued.
	Waited time.Duration
}

// Queue orders requests.
//
//  1. Small writes go first come, first served, since sharing would make every write's last reader wait longer.
//  2. The rest is start-time fair queueing among flows and classes.
//  3. While small writes are behind, the rest gets one part in restShare, since later ones may need what it brings.
//  4. Backlogs queue apart. They get one part in backlogShare of what the small writes leave, and all that nothing else wants.
//
// Those parts are of all flows together. Weights would add up, and a host has hundreds of spaces.
type Queue struct {
	virtual, backlogs float64
	// behind is set if the last small write was late.
	behind bool
	// rest is what rule 3 owes, and backlog what rule 4 does.
	rest, backlog share
}

// share is the bytes that one side may have before the other is due.
type share int

func (s share) due() bool { return s < 0 }

// pass counts bytes of the side that has most, and give those of the side that has one part in so many.
func (s *share) pass(bytes int)        { *s = max(*s, 0) - share(bytes) }
func (s *share) give(bytes, parts int) { *s = min(*s, 0) + share((parts-1)*bytes) }

// Before reports whether a should go before b. Of equals, the caller takes the one that has waited longer.
func (q *Queue) Before(a, b Request) bool {
	switch {
	case a.Class.first() && b.Class.first():
		return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Serial, b.Serial)) < 0
	case a.Class.first() || b.Class.first():
		return b.Class.first() == (q.behind && q.rest.due())
	case a.Class.backlog() != b.Class.backlog():
		return a.Class.backlog() == q.backlog.due()
	}
	return cmp.Or(cmp.Compare(q.start(a), q.start(b)), cmp.Compare(a.Class, b.Class)) < 0
}

func (q *Queue) start(r Request) float64 {
	if r.Class.backlog() {
		return max(q.backlogs, r.Flow.finish[r.Class-Late])
	}
	return max(q.virtual, r.Flow.finish[r.Class-Late])
}

// Serve counts a request against its flow.
func (q *Queue) Serve(r Request) {
	if r.Class.first() {
		q.behind = r.Waited >= lateAfter
		q.rest.pass(r.Bytes)
		return
	}
	start := q.start(r)
	r.Flow.finish[r.Class-Late] = start + float64(r.Bytes)/weights[r.Class]
	if q.rest.give(r.Bytes, restShare); r.Class.backlog() {
		q.backlogs = start
		q.backlog.give(r.Bytes, backlogShare)
	} else {
		q.virtual = start
		q.backlog.pass(r.Bytes)
	}
}

// Prefers reports whether a sender should wait with one request rather than another. A backlog's turn would follow those of all the other senders' backlogs.
func (s *Scheduler) Prefers(from *Sender, a, b Request) bool {
	if a.Class.backlog() != b.Class.backlog() && slices.ContainsFunc(s.waiting, func(other *Sender) bool { return other != from && other.request.Class.backlog() }) {
		return b.Class.backlog()
	}
	return s.Sooner(a, b)
}
