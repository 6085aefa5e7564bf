package link

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Rates are the speeds of a peer's link, in bytes a second.
type Rates struct{ Up, Down float64 }

// Links describes the peers' links.
type Links struct {
	// Of returns a peer's link. A peer without one, such as -1, is not slowed and loses no packets.
	Of func(peer int) (Rates, bool)
	// Loss is the chance that a packet is lost.
	Loss float64
}

// line is what all the connections of one peer share, through its restarts.
type line struct {
	// shaped is set if the peer has a link.
	shaped         bool
	up             queue
	down           downlink
	sent, received atomic.Int64
}

// queue is one direction of a link: first in, first out, holding queueTime at
// its rate. It keeps no data, only the time at which it will be empty.
//
// A full queue drops nothing. Each connection waits with one piece until there
// is room for it, so busy connections share the link evenly, as TCP's would.
type queue struct {
	// rate is zero if there is no limit.
	rate float64

	mu    sync.Mutex
	empty time.Time
}

// holds is how many bytes fill the queue.
func (q *queue) holds() int { return int(q.rate * queueTime.Seconds()) }

// piece returns how many of n waiting bytes to add next. A piece travels as a
// whole, so it is short enough to add no delay that matters.
func (q *queue) piece(now time.Time, n int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.empty.Sub(now) > queueTime {
		return min(n, contendedPiece)
	}
	return min(n, q.pieceSize())
}

// pieceSize is the size of a piece while the queue has room.
func (q *queue) pieceSize() int {
	return min(max(int(q.rate*pieceTime.Seconds()), packetSize), maxPiece)
}

// takes returns how long n bytes occupy the link.
func (q *queue) takes(n int) time.Duration {
	if q.rate == 0 {
		return 0
	}
	return time.Duration(float64(n) / q.rate * float64(time.Second))
}

// add returns when there is room for n more bytes, and when they have crossed the link.
func (q *queue) add(now time.Time, n int) (enters, leaves time.Time) {
	if q.rate == 0 {
		return now, now
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.empty = later(q.empty, now).Add(q.takes(n))
	return later(now, q.empty.Add(-queueTime)), q.empty
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// loses draws whether any of the packets of n bytes is lost.
func (l Links) loses(n int) bool {
	packets := (n + packetSize - 1) / packetSize
	return l.Loss > 0 && rand.Float64() >= math.Pow(1-l.Loss, float64(packets))
}
