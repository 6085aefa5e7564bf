package typing

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/sync/item"
)

// An erased or thinned version takes its edits with it. Editors that had taken them in lack nothing, so they keep
// their origin, and the next save holds the whole state. Until then, any other editor begins at the latest text.

var errGap = errors.New("some of the recorded edits have been erased")

// lacksEdits reports whether an opened version builds on edits that may be gone.
func (s *Story) lacksEdits(v *version) bool {
	return v.record != nil && !s.unbroken(v, v.record.Depth)
}

// unbroken reports whether the history can be followed so many saves back without passing one that has been erased.
func (s *Story) unbroken(v *version, saves uint16) bool {
	switch {
	case saves <= v.wholeFor:
		return true
	case v.AfterGap || saves > maxDepth || v.brokenWithin != 0 && saves >= v.brokenWithin:
		return false
	case saves > 1 && slices.ContainsFunc(s.find(v.Parents), func(parent *version) bool { return !s.unbroken(parent, saves-1) }):
		v.brokenWithin = saves
		return false
	}
	v.wholeFor = saves
	return true
}

// originFor returns the origin on which editors go on from some versions. If edits are gone and nobody is
// typing, that is the latest text for open editors too, so that they and a newcomer start on the same.
func (s *Story) originFor(target []*version) (item.ID, error) {
	v := target[0]
	origin, err := s.originOf(v)
	if err != nil || len(target) > 1 || !s.lacksEdits(v) {
		return origin, err
	}
	typed := v.entry.Written
	if v.record.Since != 0 {
		typed = time.UnixMilli(v.record.Since)
	}
	if s.age(typed) > othersApart {
		return v.ID, nil
	}
	return origin, nil
}

// bridged reports whether the holders' past has built on each erased parent of a version, and so has its edits.
func (s *Story) bridged(v *version, holders []*version) bool {
	missing, err := s.erasedParents(v)
	if err != nil {
		return false
	}
	s.walk(holders, nil, func(held *version) ancestry.Next {
		if len(missing) == 0 {
			return ancestry.Stop
		}
		had, _ := s.erasedParents(held) // one that cannot be read vouches for none
		missing = slices.DeleteFunc(missing, func(id item.ID) bool { return slices.Contains(had, id) })
		return ancestry.Follow
	})
	return len(missing) == 0
}

func (s *Story) erasedParents(v *version) ([]item.ID, error) {
	if !v.AfterGap {
		return nil, nil
	}
	signed, err := s.settler.Node.Reader.Item(s.Current.Scope.Space, v.ID)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(signed.Parents), func(id item.ID) bool { return slices.Contains(v.Parents, id) }), nil
}

// canFollow reports whether an editor that holds one head can be given all the edits of another.
func (s *Story) canFollow(from, to *version) bool {
	origin, err := s.originOf(from)
	if err == nil {
		_, err = (&plan{Story: s, origin: origin}).needed([]*version{to}, []*version{from})
	}
	return err == nil
}
