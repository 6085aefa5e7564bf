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

// movedFrom has the documents that have left a synced folder's scope, by the document that each became.
type movedFrom map[item.ResourceID][]vault.Doc

func (f *folder) findOriginals() movedFrom {
	ends := movedFrom{}
	for _, other := range f.siblings() {
		deleted, _ := other.vault().ListDeleted(other.scope) // What cannot be read cannot be compared.
		for _, end := range deleted {
			if end.Action == document.MovedAway {
				ends[end.Successor] = append(ends[end.Successor], vault.Doc{Scope: end.Scope, Resource: end.Resource})
			}
		}
	}
	return ends
}

// formerPlace is a document that another was before a move.
type formerPlace struct {
	vault.Doc
	// last is its end or, while the move is under way, its current version. It is zero if that is erased or out of reach.
	last vault.Entry
}

// formerPlaces returns those of a file's document, and its first version.
func (f *folder) formerPlaces(r *record) (places []formerPlace, began item.ID) {
	history := f.node().Reader.History(f.scope.Space, r.Resource)
	if len(history) == 0 {
		return nil, began
	}
	first, err := f.vault().Stat(f.scope, r.Resource, history[0].ID)
	if err != nil || first.Action != document.MovedHere && !history[0].AfterGap && r.DraggedFrom == nil {
		return nil, began
	}
	todo := f.moves().Open.Behind(vault.Doc{Scope: f.scope, Resource: r.Resource})
	if r.DraggedFrom != nil {
		todo = append(todo, *r.DraggedFrom...)
	}
	if origin, err := f.vault().Origin(first); err == nil { // A failure stops the pass from writing.
		for _, other := range f.neighbours() {
			if doc := (vault.Doc{Scope: other.scope, Resource: origin}); origin != (item.ResourceID{}) && other.index.lookup(earlier, origin) != nil {
				todo = append(todo, doc)
			}
		}
	}
	done := set[item.ResourceID]{r.Resource: {}} // Writers can make the moves go round.
	for todo = append(todo, f.originals()[r.Resource]...); len(todo) > 0; todo = todo[1:] {
		if place := (formerPlace{Doc: todo[0]}); !done.has(place.Resource) {
			if last, err := f.Holder(place.Scope.Space).Vault.Stat(place.Scope, place.Resource, item.ID{}); err == nil {
				place.last = last
			}
			done.add(place.Resource)
			places, todo = append(places, place), append(todo, f.originals()[place.Resource]...)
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
	places, began := f.formerPlaces(u.was)
	edit.Cut = cmp.Or(edit.Cut, began)
	for _, place := range places {
		if place.last.Version != (item.ID{}) {
			if q := f.revival().AskMoved(f.ctx, file, edit, f.revivalIn(place.Scope), place.last); q != nil {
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

// inheritFromBeforeMove gives an upload's new record what it needs of former places. A drag is no save.
func (f *folder) inheritFromBeforeMove(r *record, u *upload) {
	var from []vault.Doc
	switch hold := f.index.records[held][u.key]; {
	case u.was != nil:
		if u.wrote != nil && u.was.Sum != u.sum {
			places, _ := f.formerPlaces(r)
			r.FormerErasures = max(r.FormerErasures, f.erasuresAt(places))
		}
	case u.original.record != nil:
		r.FormerErasures, from = u.original.FormerErasures+u.original.Erasures, []vault.Doc{{Scope: u.original.scope, Resource: u.original.Resource}}
		if u.original.DraggedFrom != nil {
			from = append(from, *u.original.DraggedFrom...)
		}
	case hold != nil && hold.hasNewReaders() && hold.Hold.Of != item.ResourceID{}:
		from = []vault.Doc{{Scope: hold.From, Resource: hold.Hold.Of}}
	}
	if len(from) > 0 && f.Holder(from[0].Scope.Space).Device == f.device() { // Nothing may tie an alias to its person.
		r.DraggedFrom = new(from[:min(len(from), maxDrags)])
	}
}
