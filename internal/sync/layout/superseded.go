package layout

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/store"
)

// maxReplaced is how many replaced marks are worth rewriting their files for.
const maxReplaced = 512

// LatestMarks finds the marks in the store that a later one about the same subject has replaced.
type LatestMarks struct {
	latest   map[string]store.Ref
	replaced []store.Ref
}

// subjectSize returns how many bytes at the start of a mark say what it is about, or zero if no later mark replaces it.
func subjectSize(tag Tag) int {
	const ofSpace, key = 1 + 32, 32
	switch tag {
	case TagJoin, TagWitness, TagLeased, TagNewcomers, TagReleased, TagAlleged, TagOwnMilestone, TagTheirMilestone, TagUnshared, TagKeptLease, TagElection:
		return ofSpace
	case TagPinned, TagPledged:
		return ofSpace + key
	default:
		return 0
	}
}

// Note follows the writing of an entry, or the reading of it at the start. Now and then it returns marks to remove, in order.
func (m *LatestMarks) Note(meta []byte, ref store.Ref) (spent []store.Ref) {
	size := subjectSize(Tag(meta[0]))
	if size == 0 || len(meta) < size {
		return nil
	}
	subject := string(meta[:size])
	if old := m.latest[subject]; old != 0 {
		m.replaced = append(m.replaced, old)
	}
	if collect.Put(&m.latest, subject, ref); len(m.replaced) >= maxReplaced {
		spent, m.replaced = m.replaced, nil
		slices.Sort(spent)
	}
	return spent
}

// Drop forgets a subject that has a mark. It returns that mark and all the replaced ones, in order.
func (m *LatestMarks) Drop(subject []byte) (spent []store.Ref) {
	if ref := m.latest[string(subject)]; ref != 0 {
		delete(m.latest, string(subject))
		spent, m.replaced = slices.Concat(m.replaced, []store.Ref{ref}), nil
		slices.Sort(spent)
	}
	return spent
}
