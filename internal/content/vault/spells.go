package vault

import (
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// Spells groups the saves of a history, given oldest first, into spells of work:
// typing by any number of people, or one device's saves, with no long pause. It
// returns the last version of each one's spell. The text that anything else
// replaced always ends a spell, so grouping never hides it.
func Spells(log []Revision) []item.ID {
	place := make(map[item.ID]int, len(log))
	for i, r := range log {
		place[r.Version] = i
	}
	spells, ends := make([]item.ID, len(log)), make([]bool, len(log))
	for i, r := range slices.Backward(log) {
		if ends[i] || spells[i] == (item.ID{}) {
			spells[i] = r.Version
		}
		for _, id := range r.Parents {
			switch at, held := place[id]; {
			case !held:
			case !r.continues(log[at]) || r.renames(log, place) || log[at].renames(log, place):
				ends[at] = true
			case spells[at] == (item.ID{}):
				spells[at] = spells[i]
			}
		}
	}
	return spells
}

func (r Revision) continues(parent Revision) bool {
	if !r.isSave() || !parent.isSave() || r.Standing != parent.Standing || r.Written.Sub(parent.Written).Abs() > spellPause {
		return false
	}
	together := func(r Revision) bool { return r.Typed || r.Action == document.Joined }
	return together(r) && together(parent) || !together(r) && !together(parent) && r.Author == parent.Author && len(r.Parents) == 1
}

func (r Revision) isSave() bool {
	return !r.Locked && !r.Deleted && len(r.Parents) > 0 && (r.Action == document.Saved || r.Action == document.Joined)
}

// renames reports whether a version has a path that none of its parents has.
func (r Revision) renames(log []Revision, place map[item.ID]int) bool {
	return !slices.ContainsFunc(r.Parents, func(id item.ID) bool {
		at, held := place[id]
		return !held || log[at].Path == r.Path
	})
}
