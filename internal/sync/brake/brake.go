// Package brake decides when a host holds a space's writers back, and which of them. It has no clock and does no I/O.
//
// The brake is on while the host's own queue is long, or most of its readers are behind, or wait at carriers whose queues are long.
// It then holds each writer that has had its share, and the others go on. The share starts at half of what the heaviest has lately sent,
// and halves each time that the others together have sent as much.
package brake

import (
	"time"

	"harborline/internal/identity"
)

const (
	// A queue is long from when it would take longAt to leave the uplink, until it would take shortAt.
	longAt  = 1250 * time.Millisecond
	shortAt = longAt / 2
	// manyPeople is the fewest whose falling behind puts the brake on, and manyCarriers the fewest whose word does.
	manyPeople   = 8
	manyCarriers = 2
	// While the brake is off, what a writer has sent halves every memory. Below leastBytes it is forgotten.
	memory     = 2 * time.Second
	leastBytes = 256
)

// Strain is how a peer's copies of one space's writes are getting on.
type Strain struct {
	// Queue is how long those that wait would take to leave its uplink.
	Queue time.Duration
	// Of its Readers, so many are Behind, or wait at one of the Carriers that say their queues are long. They belong to so many People.
	Readers, Behind, People, Carriers int
	// Trailing counts the readers that are behind whatever their carriers say.
	Trailing int
}

// Brake is that of one space. The zero value is off.
type Brake struct {
	on, queued bool
	writers    map[identity.DeviceID]*writer
	// share is in bytes, and spent is what has been sent since it was set.
	share, spent int
	fadedAt      time.Time
}

type writer struct {
	bytes int
	held  bool
}

// On reports whether any writer may be held.
func (b *Brake) On() bool { return b.on }

// Queued reports whether this peer's own queue is long. A carrier tells its hosts.
func (b *Brake) Queued() bool { return b.queued }

// Holds reports whether a device should hold its writes. One that has not written yet is told so too, and its first write frees it.
func (b *Brake) Holds(device identity.DeviceID) bool {
	w := b.writers[device]
	return b.on && (w == nil || w.held)
}

// Add counts a live write, and reports whether that has changed the answer of Holds for its author.
func (b *Brake) Add(now time.Time, author identity.DeviceID, bytes int) (changed bool) {
	b.fade(now)
	was, w := b.Holds(author), b.writers[author]
	if w == nil {
		if w = new(writer); b.writers == nil {
			b.writers = map[identity.DeviceID]*writer{}
		}
		b.writers[author] = w
	}
	if w.bytes += bytes; b.on && !w.held {
		if b.spent += bytes; b.spent >= b.share {
			b.share, b.spent = b.share/2, 0
		}
	}
	w.held = b.on && w.bytes >= b.share
	return b.Holds(author) != was
}

func (b *Brake) fade(now time.Time) {
	halvings := now.Sub(b.fadedAt).Abs() / memory
	if b.on {
		b.fadedAt = now
	}
	if b.on || halvings == 0 {
		return
	}
	b.fadedAt = now
	for device, w := range b.writers {
		if w.bytes >>= halvings; w.bytes < leastBytes {
			delete(b.writers, device)
		}
	}
}

// Judge takes a new look, and reports whether any answer has changed.
func (b *Brake) Judge(s Strain) (changed bool) {
	behind := s.Trailing
	if s.Carriers >= manyCarriers {
		behind = s.Behind
	}
	queued := s.Queue >= longAt || b.queued && s.Queue >= shortAt
	on := queued || s.People >= manyPeople && 2*behind > s.Readers
	if on != b.on {
		b.share, b.spent = 0, 0
		for _, w := range b.writers {
			b.share = max(b.share, w.bytes/2)
		}
		for _, w := range b.writers {
			w.held = on && w.bytes >= b.share
		}
	}
	changed, b.on, b.queued = on != b.on || queued != b.queued, on, queued
	return changed
}
