package replicate

import (
	"slices"

	"harborline/internal/sync/store"
)

// latestMarks drops the marks in the store that a later one about the same subject has replaced.
type latestMarks struct {
	latest map[string]store.Ref
	// replaced wait until there are enough to be worth rewriting their files.
	replaced []store.Ref
}

// subjectSize returns how many bytes at the start of a mark say what it is about, or zero if no later mark replaces it.
func subjectSize(tag metaTag) int {
	const ofSpace, key = 1 + 32, 32
	switch tag {
	case tagJoin, tagWitness, tagLeased, tagNewcomers, tagReleased, tagAlleged, tagOwnMilestone, tagTheirMilestone, tagUnshared, tagKeptLease, tagElection:
		return ofSpace
	case tagPinned, tagPledged:
		return ofSpace + key
	default:
		return 0
	}
}

// note follows the writing of an entry, or the reading of it at the start.
func (m *latestMarks) note(d *disk, meta []byte, ref store.Ref) {
	size := subjectSize(metaTag(meta[0]))
	if size == 0 || len(meta) < size {
		return
	}
	subject := string(meta[:size])
	if old := m.latest[subject]; old != 0 {
		m.replaced = append(m.replaced, old)
	}
	if put(&m.latest, subject, ref); len(m.replaced) >= maxStateMarks {
		slices.Sort(m.replaced)
		d.remove(removal{refs: m.replaced})
		m.replaced = nil
	}
}

// drop removes all the marks about a subject, which a full disk allows too.
func (m *latestMarks) drop(d *disk, subject []byte) {
	if ref := m.latest[string(subject)]; ref != 0 {
		delete(m.latest, string(subject))
		for refs := range slices.Chunk(slices.Sorted(slices.Values(append(m.replaced, ref))), store.ErasableWhenFull) {
			d.remove(removal{refs: refs, lost: true})
		}
		m.replaced = nil
	}
}
