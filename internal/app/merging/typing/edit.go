package typing

import (
	"bytes"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
)

// Edit returns the [vault.Write.Edits] of a version that changes one passage of the current text, as an accepted suggestion does.
// People who are typing take it in as they do a colleague's keys.
func Edit(now time.Time) []byte { return codec.Marshal(manner{Revised: now.UnixMilli(), Adds: true}) }

// editOf returns the manner of a version that is an [Edit].
func (s *Story) editOf(v *version) (m manner, is bool) {
	if s.open(v) != nil || v.record != nil || v.entry.Action != document.Saved {
		return m, false
	}
	return parseManner(v.entry.Edits)
}

// isFreshEdit reports whether a version is an [Edit] that was not made apart.
func (s *Story) isFreshEdit(v *version) bool {
	m, is := s.editOf(v)
	return is && !s.isOld(v, m.Revised)
}

// hasRival reports whether a side has an [Edit] that the other lacks, of the same passage as a given one. Both may have accepted one suggestion.
func (s *Story) hasRival(edit, side, other *version) (has bool) {
	s.walk([]*version{side}, []*version{other}, func(v *version) ancestry.Next {
		if _, is := s.editOf(v); is {
			x, errX := s.rewordingOf(edit)
			y, errY := s.rewordingOf(v)
			if has = errX != nil || errY != nil || x.spoils(y) || y.spoils(x); has {
				return ancestry.Stop
			}
		}
		return ancestry.Follow
	})
	return has
}

// rewording is what an [Edit] did. Its two texts are the same for head bytes at the start, and for tail at the end.
type rewording struct {
	before, after []byte
	head, tail    int
}

func (s *Story) rewordingOf(v *version) (r rewording, err error) {
	parent := s.firstParent(v)
	if parent == nil {
		return r, errGap
	} else if r.before, err = s.textOf(parent); err != nil {
		return r, err
	}
	r.after, err = s.textOf(v)
	shorter := min(len(r.before), len(r.after))
	for r.head < shorter && r.before[r.head] == r.after[r.head] {
		r.head++
	}
	for r.head+r.tail < shorter && r.before[len(r.before)-1-r.tail] == r.after[len(r.after)-1-r.tail] {
		r.tail++
	}
	return r, err
}

// passageOf returns what differs in one of the two texts, and so many bytes on either side.
func (r rewording) passageOf(text []byte, margin int) []byte {
	return text[max(0, r.head-margin) : len(text)-max(0, r.tail-margin)]
}

// spoils reports whether a rewording repeats another, or changes its passage.
func (r rewording) spoils(other rewording) bool {
	passage := other.passageOf(other.before, passageMargin)
	return bytes.Count(r.after, passage) < bytes.Count(r.before, passage) ||
		bytes.Equal(r.passageOf(r.before, 0), other.passageOf(other.before, 0)) && bytes.Equal(r.passageOf(r.after, 0), other.passageOf(other.after, 0))
}
