package machine

import (
	"time"

	"harborline/load/measure"
)

// spells times the stretches for which one of a machine's community peers reports some trouble.
type spells struct {
	series measure.Series
	// since has the start of those that still last.
	since map[*pack]time.Duration
}

// note follows a report. Only a stretch that begins during the load counts.
func (s *spells) note(p *pack, troubled bool, now, end time.Duration) {
	switch since, lasts := s.since[p]; {
	case lasts && !troubled:
		s.series.Add(int32(since.Milliseconds()), measure.Millis(now-since))
		delete(s.since, p)
	case !lasts && troubled && now >= 0 && now < end:
		if s.since == nil {
			s.since = map[*pack]time.Duration{}
		}
		s.since[p] = now
	}
}

// finish counts as late those that never ended, unless their peer has gone for good.
func (s *spells) finish(gone func(*pack) bool) *measure.Series {
	for p, since := range s.since {
		if !gone(p) {
			s.series.Add(int32(since.Milliseconds()), measure.Late)
		}
	}
	return &s.series
}
