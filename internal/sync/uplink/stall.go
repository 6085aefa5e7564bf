package uplink

import (
	"slices"
	"sort"
	"time"
)

// stalls is how a path rides out lost packets. TCP hands over nothing that follows a lost packet until it has been
// sent again, so the echoes stop while the link itself has room. A window that covered that time would be a queue for the rest of it.
// So on a path that has lately stalled, overdue echoes are taken to have come at the usual rate.
type stalls struct {
	// heardAt is when the last echo came, and trip how long it took.
	heardAt time.Time
	trip    time.Duration
	// beganAt is when an echo was last far later than the one before. endedAt is when one soon after that was last on time.
	beganAt, endedAt time.Time
	// promptAt is when any last was.
	promptAt time.Time
	// rate is a running average of the bytes a second that arrive while the window is in use.
	rate float64
}

// noteStall takes an echo.
func (p *Path) noteStall(now time.Time, m mark, trip time.Duration) {
	s := &p.stalls
	if p.echoes > 1 && trip-s.trip >= shortestStall {
		s.beganAt = now
	}
	if trip < p.base+p.target()+shortestStall {
		if s.promptAt = now; now.Sub(s.beganAt) <= 2*trip && now.After(s.beganAt) {
			s.endedAt = now
		}
		// The bytes were written over one span and echoed over another. The shorter may be a burst.
		if took := max(now.Sub(m.heardAt), m.at.Sub(m.heardAt)+m.heardTrip); 2*m.flight >= p.limit() && took < trip+longestStall {
			rate := float64(m.flight) / max(took, nearby).Seconds()
			if s.rate == 0 {
				s.rate = rate
			}
			s.rate += (rate - s.rate) / 4
		}
	}
	s.heardAt, s.trip = now, trip
}

// opensAt returns when a window will have room though no echo comes, or zero if it will not.
func (p *Path) opensAt(window int) time.Time {
	s := &p.stalls
	if s.rate == 0 || s.heardAt.Sub(s.endedAt) >= stallMemory {
		return time.Time{}
	}
	i := sort.Search(len(p.marks), func(i int) bool { return int(p.sent-p.marks[i].offset) < window })
	if i == len(p.marks) || p.marks[i].at.Sub(p.marks[0].at) > longestStall || p.marks[i].at.Sub(s.promptAt) > 3*longestStall {
		return time.Time{}
	}
	overdue := p.marks[i].at.Add(p.base + p.target())
	if due := p.wroteAt.Add(seconds(p.last, s.rate)); due.After(overdue) {
		return due
	}
	return overdue
}

// wakeStalled wakes the senders whose windows have opened, and forgets those that no longer wait for that.
func (s *Scheduler) wakeStalled(now time.Time) {
	s.opening = time.Time{}
	s.stalled = slices.DeleteFunc(s.stalled, func(from *Sender) bool {
		var at time.Time
		if from.shut {
			at = from.opensAt(from.limit())
		}
		if from.listed = at.After(now); from.listed {
			s.opening = sooner(s.opening, at)
		} else if !at.IsZero() {
			from.shut = false
			from.Wake()
		}
		return !from.listed
	})
}
