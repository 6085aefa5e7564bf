package uplink

import (
	"math"
	"time"
)

// Load is how busy an uplink has been in the last few seconds. Rates are in bytes a second.
type Load struct {
	// Capacity is zero if the uplink has never been found full.
	Capacity float64
	// Presumed is what to count on until then: the most that has been seen to leave.
	// Before any sizeable burst it is the pace at which a backlog starts, or zero if no peer is beyond the router.
	Presumed float64
	// Sending is everything, and Live the part of it that is not catch-up.
	Sending, Live float64
	// Wait is the mean time from a small write's asking for a turn to its getting one.
	Wait time.Duration
}

// usage has sums that fade with time.
type usage struct {
	at                  time.Time
	sent, catchUp       float64
	smallWrites, waited float64
}

func (u *usage) fade(now time.Time) {
	if gone := now.Sub(u.at); gone >= loadMemory/64 {
		left := math.Exp(-gone.Seconds() / loadMemory.Seconds())
		*u = usage{now, u.sent * left, u.catchUp * left, u.smallWrites * left, u.waited * left}
	}
}

func (u *usage) served(now time.Time, r Request, waited time.Duration) {
	u.fade(now)
	if r.Class <= Late {
		u.smallWrites, u.waited = u.smallWrites+1, u.waited+waited.Seconds()
	} else if r.Class.backlog() {
		u.catchUp += float64(r.Bytes)
	}
}

// Load returns how busy the uplink is.
func (s *Scheduler) Load(now time.Time) Load {
	u, span := &s.usage, loadMemory.Seconds()
	u.fade(now)
	capacity := 0.0
	if s.gauge.full {
		capacity = s.gauge.capacity()
	}
	presumed := s.gauge.estimate
	if presumed == 0 && s.far {
		presumed = firstPace
	}
	return Load{Capacity: capacity, Presumed: presumed, Sending: u.sent / span, Live: max(u.sent-u.catchUp, 0) / span,
		Wait: time.Duration(u.waited / max(u.smallWrites, 1) * float64(time.Second))}
}
