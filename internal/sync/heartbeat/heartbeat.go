// Package heartbeat times the Progress messages of one link, and says what they show. It does no I/O.
//
// A peer that has answered a renewal goes on speaking for a while unasked. Each beat says how long after that
// answer it was sent, so the listener knows how old its news is with no round trip, and with no agreement of clocks.
// A beat shows only that the link works. It renews no lease.
package heartbeat

import "time"

// Sender decides when to beat. The zero value has been asked for nothing.
type Sender struct{ answeredAt, sentAt time.Time }

// Answered follows the answer to a renewal, which serves as a beat.
func (s *Sender) Answered(now time.Time) { s.answeredAt, s.sentAt = now, now }

// Beating reports whether the other end expects beats.
func (s *Sender) Beating(now time.Time) bool {
	return !s.answeredAt.IsZero() && now.Sub(s.answeredAt) < lasts
}

// Due reports whether a beat is worth a packet of its own. It must be asked every second.
func (s *Sender) Due(now time.Time) bool { return s.Beating(now) && now.Sub(s.sentAt) >= dueAfter }

// Rides reports whether a beat should go with a packet that is leaving anyway.
func (s *Sender) Rides(now time.Time) bool { return s.Beating(now) && now.Sub(s.sentAt) >= ridesAfter }

// Beat returns what a beat that leaves now says, if the other end expects one.
func (s *Sender) Beat(now time.Time) (sinceAnswer time.Duration, beating bool) {
	s.sentAt = now
	return now.Sub(s.answeredAt), s.Beating(now)
}

// Listener follows the other end's beats. The zero value expects none.
type Listener struct {
	// askedAt is when the last renewal that has been answered was asked for, or zero if beats cannot be dated by it.
	askedAt time.Time
	heardAt time.Time
}

// Answered follows the answer to a renewal, on a link whose shortest round trip is known.
// After a slow one every beat would look late, so none counts until the next.
func (l *Listener) Answered(now, askedAt time.Time, distance time.Duration) {
	if l.Forget(); now.Sub(askedAt) < distance+slowAnswer {
		l.askedAt, l.heardAt = askedAt, now
	}
}

// Forget follows an answer whose question cannot be dated.
func (l *Listener) Forget() { l.askedAt = time.Time{} }

// Expects reports whether beats stand in for tests of the link.
func (l *Listener) Expects(now time.Time) bool {
	return !l.askedAt.IsZero() && now.Sub(l.askedAt) < lasts
}

// HeardAt returns when the last beat that counted came.
func (l *Listener) HeardAt() time.Time { return l.heardAt }

// Trip bounds what an echo would have taken, had its question crossed as quickly as the renewal's did.
type Trip struct{ Least, Likely, Most time.Duration }

// Hear takes a beat, and reports whether it counts.
func (l *Listener) Hear(now time.Time, sinceAnswer time.Duration) (_ Trip, counts bool) {
	if l.askedAt.IsZero() || sinceAnswer > lasts {
		return Trip{}, false
	}
	l.heardAt = now
	trip, drift := now.Sub(l.askedAt)-sinceAnswer, sinceAnswer/driftShare
	return Trip{Least: max(0, trip-drift), Likely: max(0, trip), Most: trip + drift}, true
}
