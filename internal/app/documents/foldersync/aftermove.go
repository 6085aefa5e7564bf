package foldersync

import (
	"cmp"
	"slices"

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

// formerPlace is a document that another was before a move.
type formerPlace struct {
	vault.Doc
	// end is zero if all of it has been erased.
	end vault.Entry
}

// formerPlaces returns those of a document that are in synced folders, and its first version.
func (f *folder) formerPlaces(resource item.ResourceID) (places []formerPlace, began item.ID) {
	history := f.node().Reader.History(f.scope.Space, resource)
	if len(history) == 0 {
		return nil, began
	}
	first, err := f.vault().Stat(f.scope, resource, history[0].ID)
	if err != nil || first.Action != document.MovedHere && !history[0].AfterGap {
		return nil, began
	}
	done := set[item.ResourceID]{}
	for todo := []item.ResourceID{resource}; len(todo) > 0; todo = todo[1:] {
		for _, end := range f.originals()[todo[0]] {
			if !done.has(end.Resource) { // Writers can make the moves go round.
				done.add(end.Resource)
				places, todo = append(places, formerPlace{vault.Doc{Scope: end.Scope, Resource: end.Resource}, end}), append(todo, end.Resource)
			}
		}
	}
	origin, err := f.vault().Origin(first) // A failure stops the pass from writing.
	for _, other := range f.neighbours() {
		if err == nil && origin != (item.ResourceID{}) && !done.has(origin) && other.node().Eraser.WasErased(other.scope.Space, other.scope.ID, origin) {
			places = append(places, formerPlace{Doc: vault.Doc{Scope: other.scope, Resource: origin}})
		}
	}
	return places, history[0].ID
}

// erasuresAt counts those of the places where this device has had files.
func (f *folder) erasuresAt(places []formerPlace) (n int) {
	for _, place := range places {
		if slices.ContainsFunc(f.siblings(), func(other *folder) bool { return other.index.lookup(earlier, place.Resource) != nil }) && f.hasErasure(place.Doc) {
			n += max(1, f.revivalIn(place.Scope).Erasures(place.Resource))
		}
	}
	return n
}

// askOfMoves puts the questions about an edit's own past to the past that its document had in other folders.
func (f *folder) askOfMoves(u *upload, file *revival.File, edit revival.Edit) *revival.Question {
	places, began := f.formerPlaces(edit.Resource)
	edit.Cut = cmp.Or(edit.Cut, began)
	for _, place := range places {
		if place.end.Deleted {
			if q := f.revival().AskMoved(f.ctx, file, edit, f.revivalIn(place.Scope), place.end); q != nil {
				return q
			}
		}
		if q := f.askOfCuts(u, file, edit, place.Doc, true); q != nil {
			return q
		}
	}
	if f.erasuresAt(places) > u.was.FormerErasures {
		return f.revival().AskErased(f.ctx, file, edit)
	}
	return nil
}

// inheritFromBeforeMove sets the FormerErasures of an upload's new record. A drag is no save.
func (f *folder) inheritFromBeforeMove(r *record, u *upload) {
	if u.was == nil && u.original.record != nil {
		r.FormerErasures = u.original.FormerErasures + u.original.Erasures
	} else if u.was != nil && u.wrote != nil && u.was.Sum != u.sum {
		places, _ := f.formerPlaces(r.Resource)
		r.FormerErasures = max(r.FormerErasures, f.erasuresAt(places))
	}
}
