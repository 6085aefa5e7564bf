package link

import (
	"slices"
	"sync"
	"time"
)

// downlink is a peer's queue for what it receives. Pieces are known before they arrive, and in no order among
// connections. No goroutine moves them: whoever looks first works out what has happened since the last look.
type downlink struct {
	queue queue

	// mu guards waiting, and every flow of the peer.
	mu sync.Mutex
	// waiting are the flows with pieces that have not entered the queue.
	waiting []*flow
}

// flow is what one connection has yet to read, without the bytes.
type flow struct {
	pieces []piece
	// entered counts the pieces that have entered the queue. The next may follow at resume.
	entered int
	resume  time.Time
}

type piece struct {
	size int
	// at is when it arrives, and once it has entered the queue when it leaves that.
	at time.Time
	// endsRecord is set if TLS can make use of the stream up to here, and free if the link's rate does not apply.
	endsRecord, free bool
}

// offersAt returns when a waiting flow's next piece is ready for the queue.
func (f *flow) offersAt() time.Time { return later(f.pieces[f.entered].at, f.resume) }

// expect adds a piece to a flow.
func (d *downlink) expect(f *flow, p piece) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.entered == len(f.pieces) {
		d.waiting = append(d.waiting, f)
	}
	f.pieces = append(f.pieces, p)
}

// advance puts the pieces that were ready by now into the queue, the earliest first.
func (d *downlink) advance(now time.Time) {
	for len(d.waiting) > 0 {
		f := slices.MinFunc(d.waiting, func(a, b *flow) int { return a.offersAt().Compare(b.offersAt()) })
		at, p := f.offersAt(), &f.pieces[f.entered]
		if at.After(now) {
			return
		}
		if f.resume, p.at = at, at; !p.free {
			f.resume, p.at = d.queue.add(at, p.size)
		}
		if f.entered++; f.entered == len(f.pieces) {
			d.forget(f)
		}
	}
}

func (d *downlink) forget(f *flow) {
	d.waiting = slices.DeleteFunc(d.waiting, func(other *flow) bool { return other == f })
}

// drop empties the flow of a connection that has closed.
func (d *downlink) drop(f *flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(f)
	*f = flow{}
}

// take removes the pieces of a flow that have crossed the link, and returns their size.
func (d *downlink) take(f *flow, now time.Time) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.advance(now); f.entered > 0 && !f.pieces[0].at.After(now); f.entered-- {
		n, f.pieces = n+f.pieces[0].size, f.pieces[1:]
	}
	return n
}

// worthReading returns when a flow's next TLS record has crossed if nothing else comes in between, or zero if it is empty.
// A reader can do nothing with less, so it is not woken for each piece. It does wake within gatherTime of the
// first, because a peer tells a slow link from a dead one by its bytes.
func (d *downlink) worthReading(f *flow) (due time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var latest time.Time
	for i, p := range f.pieces {
		switch due = later(due, p.at); {
		case i < f.entered:
		case p.free:
			due = later(due, f.resume)
		default:
			due = later(due, d.queue.empty).Add(d.queue.takes(p.size))
		}
		if i == 0 {
			latest = due.Add(gatherTime)
		}
		if due.After(latest) {
			return latest
		}
		if p.endsRecord {
			break
		}
	}
	return due
}

// behind reports whether a flow has had a piece waiting for the queue for so long that its sender should be slowed.
func (d *downlink) behind(f *flow, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.advance(now)
	return f.entered < len(f.pieces) && now.Sub(f.pieces[f.entered].at) > behindAfter
}
