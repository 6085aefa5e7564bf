package freshness

import (
	"math"
	"time"

	"harborline/internal/sync/protocol"
)

// A long lease outlasts a restart or a sleep. Only the wall clock says how long that took, and it may have been
// set back. So the lease ends for good if the clock reads earlier than it has before, and a resumed lease
// is not passed on, and serves nobody whose own has run out.

// KeptLease is what a store keeps of a long lease: how old it was when the wall clock read At.
type KeptLease struct {
	At  time.Time
	Age time.Duration
}

// ended is the Age of a lease that no clock brings back.
const ended time.Duration = math.MaxInt64

// Found is told what the store has kept, before [Copy.Resume].
func (c *Copy) Found(kept KeptLease) { c.lease.kept = kept }

// Keep returns what to store after a step, if anything is due. A host's own lease is never resumed, since it rests on that host's disk.
func (c *Copy) Keep(now time.Time) (_ KeptLease, due bool) {
	l := &c.lease
	switch live := !l.kept.At.IsZero() && l.kept.Age != ended; {
	case l.long() && l.held(now) && c.phase != Unproven:
		if due = !live || now.Sub(l.keptAt) >= l.keepEvery(); due {
			l.kept, l.keptAt = KeptLease{now.Round(0), now.Sub(l.began)}, now
		}
	case live:
		l.kept.Age, due = ended, true
	}
	return l.kept, due
}

// DropKept comes before the store drops what it has kept. It reports whether there is any.
func (c *Copy) DropKept() bool {
	some := !c.lease.kept.At.IsZero()
	c.lease.kept = KeptLease{}
	return some
}

// Resumed reports whether the lease is from before a start or a sleep.
func (c *Copy) Resumed() bool { return c.lease.resumed }

// Refuses reports whether the lease does not hold towards a peer that makes these claims.
func (c *Copy) Refuses(theirs protocol.Standing) bool {
	return c.lease.resumed && c.lease.length > 0 && theirs&protocol.Lapsed != 0
}

func (l *lease) long() bool { return l.length > shortLease && !l.own }

func (l *lease) keepEvery() time.Duration { return min(l.length/leaseMargin, maxKeepEvery) }

// lapsed reports whether this peer has had a long lease, and has it no more.
func (l *lease) lapsed(now time.Time) bool { return l.long() && !l.kept.At.IsZero() && !l.held(now) }

func (l *lease) resume(now time.Time) {
	if off := now.Sub(l.kept.At); !l.kept.At.IsZero() && l.kept.Age != ended && off >= 0 {
		l.began, l.resumed = now.Add(-off).Add(-l.kept.Age), true
	}
}

func (l *lease) sleep(slept time.Duration) {
	if l.resumed, l.keptAt = l.long() && !l.began.IsZero(), (time.Time{}); l.resumed {
		l.began = l.began.Add(-slept)
	} else {
		l.began, l.own = time.Time{}, false
	}
}
