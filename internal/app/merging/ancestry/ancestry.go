// Package ancestry answers questions about which versions of a document build on which.
// It reads the history from its newest end, and only as far back as a question reaches.
package ancestry

import (
	"errors"
	"iter"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// firstPage is how many versions are read at first. Each later page doubles what has been read.
const firstPage = 16

// Source reads histories, as a [replicate.Reader] does.
type Source interface {
	HistoryBefore(_ authority.SpaceID, _ item.ResourceID, before item.ID, limit int) ([]replicate.Revision, error)
	Revisions(authority.SpaceID, item.ResourceID, item.ID) []replicate.Revision
}

// History is one document's, for the length of one request. Its newest end stays as it was when it was first read.
type History struct {
	source   Source
	space    authority.SpaceID
	resource item.ResourceID

	// read has children before their parents, and place the index of each there.
	read  []replicate.Revision
	place map[item.ID]int
	ended bool
}

// Of returns the history of a document.
func Of(source Source, space authority.SpaceID, resource item.ResourceID) *History {
	return &History{source: source, space: space, resource: resource, place: map[item.ID]int{}}
}

// readMore reads another page, and reports whether there was one.
func (h *History) readMore() bool {
	had := len(h.read)
	for last := had - 1; !h.ended; last-- {
		var before item.ID
		if last >= 0 {
			before = h.read[last].ID
		}
		limit := max(firstPage, had)
		page, err := h.source.HistoryBefore(h.space, h.resource, before, limit)
		if errors.Is(err, replicate.ErrNotFound) && last >= 0 { // It has been erased since it was read.
			continue
		}
		for _, r := range slices.Backward(page) {
			if _, seen := h.place[r.ID]; !seen {
				h.place[r.ID], h.read = len(h.read), append(h.read, r)
			}
		}
		h.ended = len(page) < limit || len(h.read) == had
		break
	}
	return len(h.read) > had
}

// NewestFirst yields every version, each before its parents.
func (h *History) NewestFirst() iter.Seq[replicate.Revision] {
	return func(yield func(replicate.Revision) bool) {
		for i := 0; i < len(h.read) || h.readMore(); i++ {
			if !yield(h.read[i]) {
				return
			}
		}
	}
}

// Find returns a version, if it is here.
func (h *History) Find(id item.ID) (replicate.Revision, bool) {
	for asked := false; ; {
		if i, found := h.place[id]; found {
			return h.read[i], true
		}
		if len(h.read) > 0 && !asked {
			if asked = true; len(h.source.Revisions(h.space, h.resource, id)) == 0 {
				return replicate.Revision{}, false
			}
		}
		if !h.readMore() {
			return replicate.Revision{}, false
		}
	}
}

// Oldest returns the first version, or zero. It reads the whole history.
func (h *History) Oldest() (oldest item.ID) {
	for r := range h.NewestFirst() {
		oldest = r.ID
	}
	return oldest
}

// Next says how a walk goes on from a version.
type Next uint8

// The ways to go on.
const (
	// Follow goes on to its parents.
	Follow Next = iota
	// Prune does not, though another version may lead to them.
	Prune
	// Cover counts all of its past as known.
	Cover
	// Stop ends the walk.
	Stop
)

// Walk visits the tips and their ancestors, the newest first, but for the known versions and theirs.
func (h *History) Walk(tips, known []item.ID, visit func(replicate.Revision) Next) {
	wanted, covered := map[item.ID]bool{}, map[item.ID]bool{}
	want := func(ids []item.ID) {
		for _, id := range ids {
			if !covered[id] {
				wanted[id] = true
			}
		}
	}
	cover := func(ids []item.ID) {
		for _, id := range ids {
			covered[id] = true
			delete(wanted, id)
		}
	}
	cover(known)
	want(tips)
	for r := range h.NewestFirst() {
		if len(wanted) == 0 {
			return
		}
		next := Prune
		if covered[r.ID] {
			next = Cover
		} else if wanted[r.ID] {
			next = visit(r)
		}
		switch delete(wanted, r.ID); next {
		case Follow:
			want(r.Parents)
		case Cover:
			cover(r.Parents)
		case Stop:
			return
		case Prune:
		}
	}
}

// Includes reports whether each of some versions is one of the tips, or an ancestor of one.
func (h *History) Includes(tips, versions []item.ID) bool {
	all := true
	h.Walk(versions, tips, func(replicate.Revision) Next {
		all = false
		return Stop
	})
	return all
}

// Bases returns the nearest common ancestors of two sets of versions, the newest first.
func (h *History) Bases(a, b []item.ID) (bases []item.ID) {
	const ofA, ofB, passed = 1, 2, 4
	// marks has the versions that are yet to be reached. open counts, for each side, those that may lead to another base.
	marks, open := map[item.ID]uint8{}, [2]int{}
	count := func(mark uint8, by int) {
		for side, bit := range []uint8{ofA, ofB} {
			if mark&(bit|passed) == bit {
				open[side] += by
			}
		}
	}
	mark := func(ids []item.ID, with uint8) {
		for _, id := range ids {
			count(marks[id], -1)
			marks[id] |= with
			count(marks[id], 1)
		}
	}
	mark(a, ofA)
	mark(b, ofB)
	for r := range h.NewestFirst() {
		if open[0] == 0 || open[1] == 0 {
			break
		}
		own := marks[r.ID]
		if count(own, -1); own == ofA|ofB {
			bases, own = append(bases, r.ID), own|passed
		}
		delete(marks, r.ID)
		mark(r.Parents, own)
	}
	return bases
}
