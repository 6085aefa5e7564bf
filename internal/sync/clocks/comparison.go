// Package clocks says whether a write was held before its author's removal was confirmed, when no
// message connects the two. It has no clock of its own and does no I/O.
//
// Clocks need not agree. A peer keeps a [Comparison] with each host's clock, so it can give a moment a
// [Date]: the latest that each of those clocks can have read then. A host's [Vote] for a cut has a reading
// of its own clock, so the two are set side by side one clock at a time. [Judge] does that.
package clocks

import "time"

const (
	// quartzError is one part in so many by which two clocks may run apart, unless they are seen to do worse.
	quartzError = 10_000
	// worstDrift is one part in so many by which they may at worst: each by the 3% that the lease allows.
	worstDrift = 15
	// longestPath is the longest round trip that distance explains. That is as long each way, where a queue may be on one only.
	longestPath = 300 * time.Millisecond
)

// Comparison is what a peer knows of one other clock, from questions on one connection. Neither clock can
// have been reset meanwhile, since that ends the connection. The zero Comparison knows nothing.
type Comparison struct {
	// Run is the other clock's.
	Run Run
	// best is the last, unless that answer was held up for so long that an earlier one says more.
	first, best, last sample
	// path is the shortest round trip so far.
	path time.Duration
	// course also covers the earlier connections in the same run.
	course course
}

// course is the range through which another clock's lead has been seen to move.
type course struct {
	since           time.Time
	lowest, highest time.Duration
}

// Next returns the comparison for a new connection, on which the other clock is in some run. The receiver may be nil.
func (c *Comparison) Next(run Run) *Comparison {
	if c == nil || c.Run != run {
		return &Comparison{Run: run}
	}
	return &Comparison{Run: run, course: c.course}
}

// sample bounds how far the other clock was ahead of this one.
type sample struct {
	askedAt     time.Time
	least, most time.Duration
}

// Add takes a reading that the other clock gave between two readings of this one.
func (c *Comparison) Add(askedAt, theirs, answeredAt time.Time) {
	if c.last = (sample{askedAt, theirs.Sub(answeredAt), theirs.Sub(askedAt)}); c.first.askedAt.IsZero() {
		c.first, c.best, c.path = c.last, c.last, longestPath
	}
	if c.last.most <= c.best.most+askedAt.Sub(c.best.askedAt)/worstDrift {
		c.best = c.last
	}
	c.path = min(c.path, answeredAt.Sub(askedAt))
	o := c.Offset()
	if since := askedAt.Add(o.width() * worstDrift); c.course.since.IsZero() {
		c.course = course{since, o.Most, o.Least}
	} else if since.Before(c.course.since) {
		c.course.since = since
	}
	c.course.lowest, c.course.highest = min(c.course.lowest, o.Most), max(c.course.highest, o.Least)
}

// AskedAt returns when the last question was asked, or zero.
func (c *Comparison) AskedAt() time.Time { return c.last.askedAt }

// Latest returns the latest that the other clock can read when this one reads now, if it gains no faster than it has been seen to.
// That may be before the last question. It proves nothing alone: a later comparison must show that the clock has not gained more.
// So it never counts on a loss, which would let both err the same way.
func (c *Comparison) Latest(now time.Time) time.Time {
	age := now.Sub(c.best.askedAt)
	if age < 0 || c.best.least > c.first.most {
		return c.limit(now)
	}
	return now.Add(c.best.most + age/quartzError)
}

// limit is Latest for a reading that no later comparison will bear out. It allows for the fastest steady gain that the answers so far do not rule out.
func (c *Comparison) limit(now time.Time) time.Time {
	age := now.Sub(c.best.askedAt)
	gained := age.Abs() / worstDrift
	if span := c.best.askedAt.Sub(c.first.askedAt); span > 0 && age > 0 {
		steady := float64(age) * float64(c.best.most-c.first.least) / float64(span)
		gained = time.Duration(min(float64(gained), max(steady, 0)+float64(age/quartzError)))
	}
	return now.Add(c.best.most + gained)
}

// Doubt returns by how much the other clock can be past Latest, at the worst drift.
func (c *Comparison) Doubt(now time.Time) time.Duration {
	return now.Add(c.best.most + now.Sub(c.best.askedAt).Abs()/worstDrift).Sub(c.Latest(now))
}

// Slack returns by how much the other clock can be short of Latest, unless it runs slower than this one.
func (c *Comparison) Slack(now time.Time) time.Duration {
	lost := max(c.best.askedAt.Sub(now), 0) / worstDrift
	return c.Latest(now).Sub(now.Add(c.best.least + c.path/2 - lost))
}

// Offset returns how far the other clock was ahead at the last question.
func (c *Comparison) Offset() Offset {
	least, most := c.last.least+c.path/2, c.last.most-c.path/2
	return Offset{least, most, c.Run, c.path, c.course.since, max(0, least-c.course.lowest), max(0, c.course.highest-most)}
}

// Offset bounds how far another clock is ahead of this one, in one of its runs.
type Offset struct {
	Least, Most time.Duration
	Run         Run
	// Path is the round trip to it, which the bounds take to be as long each way.
	Path time.Duration
	// Since is when it was first compared in that run, by this clock. An answer that was held up
	// counts as later, by as long as the worst drift takes to move the clock by what that leaves in doubt.
	Since time.Time
	// Gained is how far its lead is above the lowest that has been seen since, and Lost how far below the highest.
	Gained, Lost time.Duration
}

func (o Offset) width() time.Duration { return o.Most - o.Least }
