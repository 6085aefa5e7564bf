package resolve

import (
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Two sides whose base is gone still merge exactly if another version is known to do for it:
//
//  1. A move has copied the base, as the first version at the new place.
//  2. One side was made again, with all the changes of a version that the other has.

// baseAfterMove is [joiner.base] for the end of a move and an edit that it left behind. It applies rule 1.
func (j *joiner) baseAfterMove(moved vault.Entry, edit item.ID) (*draft, error) {
	base, err := j.base([]item.ID{moved.Version}, edit, 0)
	if err != nil || !base.Deleted || !j.forksAtMovedText(moved, edit) {
		return base, err
	}
	to, found := j.Vault.MovedTo(moved)
	if !found {
		return base, nil
	}
	first, err := j.Vault.Stat(to.Scope, to.Resource, j.oldest(to))
	var origin item.ResourceID
	if err == nil {
		origin, err = j.Vault.Origin(first)
	}
	if isLost(err) || err == nil && (origin != j.resource || first.Author != moved.Author) {
		return base, nil
	}
	return &draft{Entry: first}, err
}

// forksAtMovedText reports whether an edit goes back to the version that a move took along, and to no other. One that has crossed an erasure waits for review instead.
func (j *joiner) forksAtMovedText(moved vault.Entry, edit item.ID) bool {
	gaps := j.branch([]item.ID{edit}, []item.ID{moved.Version}).afterGaps
	return len(moved.Parents) == 1 && len(gaps) > 0 && !slices.Contains(j.crossed(), edit) && !slices.ContainsFunc(gaps, func(id item.ID) bool {
		d, err := j.load(id)
		return err != nil || !slices.Equal(d.Parents, moved.Parents)
	})
}

// remadeTopic, with the ID of a save that was made again and then deleted, names the version whose changes it has.
// It cannot name that as a parent, since its deletion had not seen it.
const remadeTopic = "remade-with/"

// baseOfDeleted is [joiner.base] for a text that may have been deleted, and an edit. It applies rule 2.
func (j *joiner) baseOfDeleted(text *draft, edit item.ID) (*draft, error) {
	base, err := j.base([]item.ID{text.Version}, edit, 0)
	if err != nil || !base.Deleted {
		return base, err
	}
	notes, err := j.Vault.Notes(j.scope, remadeTopic+text.Version.String())
	for _, n := range notes {
		if n.Author != text.Author || len(n.Value) != len(item.ID{}) || !j.history.Includes([]item.ID{edit}, []item.ID{item.ID(n.Value)}) {
			continue
		} else if with, err := j.load(item.ID(n.Value)); !isLost(err) {
			return with, err
		}
	}
	return base, err
}
