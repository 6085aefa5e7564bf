package inbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// A device that runs out of marks folds the older ones into runs: each says that all which one device wrote in one scope between two times has been read.
// What a colleague wrote offline is later than all of theirs that had come, so no run covers it, however old it is.

// sourceOf returns the subject of such runs.
func sourceOf(in vault.Scope, author identity.DeviceID) subject { return subjectOf(author, in.ID) }

// moment is a time by a source's clock.
type moment struct {
	source  subject
	written int64
}

// thing is a version or a remark that this device has.
type thing struct {
	moment
	alone subject
	read  bool
}

// stock has the things of one kind.
type stock struct {
	things []thing
	// subjects are all that a mark may have them by.
	subjects map[subject]bool
	// unread has the moments of those that the inbox still shows. Those that it never showed are neither read nor unread.
	unread map[moment]bool
	// partial is set if some could not be read.
	partial bool
}

// add takes in a thing. The first of its subjects is the narrowest.
func (s *stock) add(source subject, written time.Time, read, unread *coverage, of ...subject) {
	if s.subjects == nil {
		s.subjects, s.unread = map[subject]bool{}, map[moment]bool{}
	}
	for _, one := range append(of, source) {
		s.subjects[one] = true
	}
	t := thing{moment{source, written.UnixNano()}, of[0], read.covers(source, written, of...)}
	if s.things = append(s.things, t); !t.read && unread.covers(source, written, of...) {
		s.unread[t.moment] = true
	}
}

// stockOfChanges lists those that the survey has seen, once some more have been marked. A hole among those marks is over what is still unread.
func (v *survey) stockOfChanges(added marks) stock {
	s, unread := stock{partial: v.unknown > 0}, added.holed()
	v.changes.add(added)
	for _, d := range v.kept {
		for _, c := range d.changes {
			s.add(c.source, c.written, &v.changes, &unread, c.subjects()...)
		}
	}
	return s
}

// stockOfThreads does so for the turns of the threads.
func (v *survey) stockOfThreads(added marks) stock {
	s, unread := stock{partial: v.unknown > 0}, added.holed()
	v.threads.add(added)
	for _, d := range v.kept {
		for _, t := range d.threads {
			for _, turn := range t.Turns {
				s.add(sourceOf(d.in, turn.Author), turn.Written, &v.threads, &unread, subjectOf(turn.ID))
			}
		}
	}
	return s
}

// holed returns what covers just the times of the holes.
func (m marks) holed() (c coverage) {
	var filled marks
	for _, one := range m.List {
		if one.isHole() {
			filled.List = append(filled.List, mark{Subject: one.Subject, From: one.To, To: one.From - 1})
		}
	}
	c.add(filled)
	return c
}

// fold puts runs in the place of all but the latest marks. The mark of something that has gone is dropped.
func (s stock) fold(latestFirst []mark, now time.Time) []mark {
	kept, until := slices.Clone(latestFirst[:keptMarks]), int64(0)
	for _, one := range latestFirst[keptMarks:] {
		if one.To > now.UnixNano() || s.partial && !s.subjects[one.Subject] {
			kept = append(kept, one)
		} else {
			until = max(until, one.To)
		}
	}
	slices.SortFunc(s.things, func(a, b thing) int { return cmp.Compare(a.written, b.written) })
	open := map[subject]mark{}
	for _, t := range s.things {
		run, isOpen := open[t.source]
		switch {
		case t.written > until:
		case s.unread[t.moment]:
			if delete(open, t.source); isOpen {
				kept = append(kept, run)
			}
			if t.read { // No run can tell the two apart.
				kept = append(kept, mark{Subject: t.alone, From: t.written, To: t.written})
			}
		case t.read:
			open[t.source] = mark{Subject: t.source, From: cmp.Or(run.From, t.written), To: t.written}
		}
	}
	return slices.AppendSeq(kept, maps.Values(open))
}
