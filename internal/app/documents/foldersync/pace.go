package foldersync

import (
	"maps"
	"time"

	"harborline/internal/base/await"
)

// spell is a time in which a file keeps being written, as a recording or a log
// is. The file is read when it rests, and meanwhile after pauses that double.
type spell struct {
	began, sent time.Time
	// appends counts the versions in a row that made it longer, each soon after the last.
	appends int
}

// pace puts off the uploads whose files are still being written.
func (f *folder) pace(batch []*upload) {
	each(f.disk, batch, false, func(u *upload, in dir, base string) error {
		c := u.change
		if !c.overdue && time.Since(c.written) < maxWait {
			u.open, _ = in.hasWriter(base)
		}
		return nil
	})
	now := time.Now()
	for _, u := range batch {
		c, s := u.change, f.spells[u.key]
		if u.err != nil || c.overdue {
			continue
		}
		if s == nil {
			s = &spell{began: c.since, sent: c.since}
		}
		var rested, overdue time.Time
		switch {
		case u.open && u.was != nil && u.was.Stamp.grownFrom(c.stamp):
			// It is being written anew, and a part of it must not replace the whole.
			rested = c.written.Add(maxWait)
			overdue = rested
		case u.open:
			rested = c.written.Add(min(max(now.Sub(s.began)/4, restOpen), maxWait))
			overdue = s.sent.Add(min(max(s.sent.Sub(s.began), maxWait), maxPause))
		case s.appends >= freeAppends && u.appended(s):
			rested = c.written.Add(restAppended)
			overdue = s.sent.Add(min(max(s.sent.Sub(s.began), 2*restAppended), maxPause))
		default:
			c.overdue = !now.Before(c.deadline) && now.Sub(c.written) < max(c.rest, restAppended)
			continue
		}
		if until := await.Earliest(rested, overdue); now.Before(until) {
			c.due, u.err = await.Earliest(until, now.Add(closePoll)), errLater
		} else {
			c.overdue = now.Before(rested)
		}
	}
}

func (u *upload) appended(s *spell) bool {
	return u.was != nil && u.change.stamp.grownFrom(u.was.Stamp) && u.change.since.Sub(s.sent) < restAppended
}

// paced notes that a file has been sent.
func (f *folder) paced(u *upload) {
	now, s := time.Now(), f.spells[u.key]
	switch {
	case s != nil && (u.open || u.growing || u.appended(s) && now.Sub(u.change.written) < restAppended):
		s.sent, s.appends = now, s.appends+1
	case u.open || u.growing || u.was != nil && u.stamp.grownFrom(u.was.Stamp):
		f.spells[u.key] = &spell{began: u.change.since, sent: now}
	default:
		delete(f.spells, u.key)
	}
}

// endSpells forgets the files that have come to rest.
func (f *folder) endSpells() {
	maps.DeleteFunc(f.spells, func(k key, s *spell) bool { return f.changes[k] == nil && time.Since(s.sent) > maxWait })
}

// torn puts off a file that changed while it was read. A large one must rest longer each time.
func (c *change) torn() {
	now, rest := time.Now(), settleEdit
	if isLarge(c.stamp.Size) {
		c.rest = min(max(2*c.rest, 2*settleLarge), maxWait)
		if rest = c.rest; c.overdue {
			c.deadline = now.Add(maxPause)
		}
	}
	c.stamp, c.read, c.overdue, c.due = stamp{}, nil, false, now.Add(rest)
}
