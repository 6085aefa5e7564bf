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
	Across: smallWeight, Onward: smallWeight, Small: smallWeight,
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
//  3. While small writes are behind, they together count as one more flow, since later ones may need what the rest brings.
//  4. Backlogs queue apart, or those of twenty spaces would add up to more than any new write's weight.
//     They get one part in backlogShare of what the small writes leave, and all that nothing else wants.
type Queue struct {
	virtual, backlogs float64
	// behind is set if the last small write was late, and small is then what they have had.
	behind bool
	small  float64
	// credit is the bytes that the others may have before a backlog is due.
	credit int
}

// Before reports whether a should go before b. Of equals, the caller takes the one that has waited longer.
func (q *Queue) Before(a, b Request) bool {
	inOrder := cmp.Compare(a.Class, b.Class)
	if inOrder == 0 && a.Class.first() {
		inOrder = cmp.Compare(a.Serial, b.Serial)
	}
	switch {
	case !q.behind && (a.Class.first() || b.Class.first()):
		return inOrder < 0
	case a.Class.backlog() != b.Class.backlog():
		return a.Class.backlog() == (q.credit < 0)
	}
	return cmp.Or(cmp.Compare(q.start(a), q.start(b)), inOrder) < 0
}

func (q *Queue) start(r Request) float64 {
	switch {
	case r.Class.first():
		return max(q.virtual, q.small)
	case r.Class.backlog():
		return max(q.backlogs, r.Flow.finish[r.Class-Late])
	}
	return max(q.virtual, r.Flow.finish[r.Class-Late])
}

// Serve counts a request against its flow.
func (q *Queue) Serve(r Request) {
	start := q.start(r)
	finish := start + float64(r.Bytes)/weights[r.Class]
	switch {
	case r.Class.first():
		if q.behind = r.Waited >= lateAfter; q.behind {
			q.virtual, q.small = start, finish
		}
	case r.Class.backlog():
		q.backlogs, r.Flow.finish[r.Class-Late], q.credit = start, finish, min(q.credit, 0)+(backlogShare-1)*r.Bytes
	default:
		q.virtual, r.Flow.finish[r.Class-Late], q.credit = start, finish, max(q.credit, 0)-r.Bytes
	}
}

// Prefers reports whether a sender should wait with one request rather than another. A backlog's turn would follow those of all the other senders' backlogs.
func (s *Scheduler) Prefers(from *Sender, a, b Request) bool {
	if a.Class.backlog() != b.Class.backlog() && slices.ContainsFunc(s.waiting, func(other *Sender) bool { return other != from && other.request.Class.backlog() }) {
		return b.Class.backlog()
	}
	return s.Sooner(a, b)
}
