package foldersync

import (
	"cmp"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A move leaves a document's history behind, but not the stale copies of its file.

// movedFrom has the last versions of documents that have left a synced folder's scope, by the document that each became.
type movedFrom map[item.ResourceID][]vault.Entry

func (f *folder) findOriginals() movedFrom {
	ends := movedFrom{}
	for _, other := range f.siblings() {
		deleted, _ := other.vault().ListDeleted(other.scope) // What cannot be read cannot be compared.
		for _, end := range deleted {
			if end.Action == document.MovedAway {
				ends[end.Successor] = append(ends[end.Successor], end)
			}
		}
	}
	return ends
}

// askOfMoves compares a file with the past that its document had in other folders.
func (f *folder) askOfMoves(file *revival.File, edit revival.Edit, moves func() movedFrom) *revival.Question {
	history := f.node().Reader.History(f.scope.Space, edit.Resource)
	if len(history) == 0 {
		return nil
	} else if first, err := f.vault().Stat(f.scope, edit.Resource, history[0].ID); err != nil || first.Action != document.MovedHere && !history[0].AfterGap {
		return nil
	}
	edit.Cut = cmp.Or(edit.Cut, history[0].ID)
	done := set[item.ResourceID]{}
	for todo := []item.ResourceID{edit.Resource}; len(todo) > 0; todo = todo[1:] {
		for _, end := range moves()[todo[0]] {
			if done.has(end.Resource) { // Writers can make the moves go round.
				continue
			} else if q := f.revival().AskMoved(f.ctx, file, edit, f.revivalIn(end.Scope), end); q != nil {
				return q
			}
			done.add(end.Resource)
			todo = append(todo, end.Resource)
		}
	}
	return nil
}
