package typing

import (
	"time"

	"harborline/internal/app/ancestry"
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

// hasEdit reports whether a side has an [Edit] that the other lacks.
func (s *Story) hasEdit(side, other *version) (has bool) {
	s.walk([]*version{side}, []*version{other}, func(v *version) ancestry.Next {
		if _, has = s.editOf(v); has {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return has
}
