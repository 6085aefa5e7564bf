package search

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/item"
)

// shelf is the documents of one scope.
type shelf struct {
	scope   vault.Scope
	library Library
	batches []*batch
	// listing is the batch that takes the next unread document, if there is one.
	listing *batch
	// places has each document's row, by [keyOf] its resource. earlier has the rows of a large mailbox that come before that.
	places  map[uint64]place
	earlier map[item.ResourceID][]place
	unread  int
	// outOfReach are those that were passed over. No event says that their content has come.
	outOfReach map[place]struct{}
	// damaged have no row, since their latest version cannot be read.
	damaged map[item.ResourceID]struct{}
	// listed is set once the whole scope has been looked through for documents that the shelf lacks.
	listed bool
}

func newShelf(in vault.Scope, library Library) *shelf {
	return &shelf{
		scope: in, library: library, places: map[uint64]place{}, earlier: map[item.ResourceID][]place{},
		outOfReach: map[place]struct{}{}, damaged: map[item.ResourceID]struct{}{},
	}
}

var seed = maphash.MakeSeed()

// keyOf takes a quarter of an ID's memory. Nobody can aim at a collision.
func keyOf(resource item.ResourceID) uint64 { return maphash.Comparable(seed, resource) }

func (sh *shelf) find(resource item.ResourceID) (place, bool) {
	at, found := sh.places[keyOf(resource)]
	return at, found
}

// wants reports whether a version is still the one to read.
func (sh *shelf) wants(doc *document) bool {
	at, found := sh.find(doc.Resource)
	return found && at.doc().Version == doc.Version
}

// current returns a document's current version, unless it is deleted, erased, set aside or may not be read.
func (sh *shelf) current(resource item.ResourceID) (vault.Entry, bool) {
	entry, err := sh.stat(resource)
	return entry, err == nil && !entry.Deleted
}

// stat describes the text that people read.
func (sh *shelf) stat(resource item.ResourceID) (vault.Entry, error) {
	entry, err := sh.library.Vault.Stat(sh.scope, resource, item.ID{})
	if err != nil {
		return entry, err
	}
	return sh.library.Vault.ForReading(entry)
}

// isCurrent reports whether a row is of that version. For most documents it reads nothing.
func (sh *shelf) isCurrent(doc *document) bool {
	held, _ := sh.library.Node.Latest.Document(sh.scope.Space, doc.Resource)
	if !doc.IsCopy && !held.Damaged && len(held.Unseen) == 0 && len(held.Heads) == 1 && held.Heads[0] == doc.Version {
		return true
	}
	entry, exists := sh.current(doc.Resource)
	return exists && entry.Version == doc.Version
}

// missing returns the documents that the shelf lacks.
func (sh *shelf) missing() (entries []vault.Entry, _ error) {
	has := func(resource item.ResourceID) bool { _, found := sh.find(resource); return found }
	asked := 0
	for _, doc := range sh.library.Node.Latest.Documents(sh.scope.Space, sh.scope.ID) {
		if has(doc.Resource) {
			continue
		}
		entry, err := sh.library.Vault.Stat(sh.scope, doc.Resource, item.ID{})
		if asked++; asked > maxAskedSingly || err != nil && !errors.Is(err, vault.ErrNotFound) {
			listing, err := sh.library.Vault.ListUnder(sh.scope, "")
			return slices.DeleteFunc(listing.Entries, func(e vault.Entry) bool { return has(e.Resource) }), err
		} else if err == nil && !entry.Deleted {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// list adds an unread document.
func (sh *shelf) list(entry vault.Entry) place {
	entry, _ = sh.library.Vault.ForReading(entry) // After a failure it is not current, and gives no hit.
	if sh.listing == nil || sh.listing.live == 0 || len(sh.listing.Rows) == listingRows {
		sh.listing = new(batch)
		sh.batches = append(sh.batches, sh.listing)
	}
	at := place{sh.listing, len(sh.listing.Rows)}
	at.Rows = append(at.Rows, document{
		Resource: entry.Resource, Version: entry.Version, Path: entry.Path, name: wordindex.NewLine(entry.Path),
		Written: entry.Written.UnixMicro(), Dated: entry.Time.UnixMicro(), IsCopy: entry.Shows.Version != item.ID{}, state: unread,
	})
	sh.places[keyOf(entry.Resource)] = at
	at.live++
	sh.unread++
	return at
}

func (sh *shelf) drop(resource item.ResourceID) {
	sh.dropEarlier(resource)
	sh.dropLast(resource)
}

func (sh *shelf) dropEarlier(resource item.ResourceID) {
	for _, at := range sh.earlier[resource] {
		at.drop()
	}
	delete(sh.earlier, resource)
}

func (sh *shelf) dropLast(resource item.ResourceID) {
	if at, found := sh.find(resource); found {
		if at.doc().state == unread {
			sh.unread--
		}
		at.drop()
		delete(sh.places, keyOf(resource))
		delete(sh.outOfReach, at)
	}
}

// admit makes a row that has been read live, in the place of its document's. The rows of a mailbox count only in an unbroken run.
func (sh *shelf) admit(at place) {
	doc := at.doc()
	if old, found := sh.find(doc.Resource); found && old.doc().state == read && doc.GoesOn {
		return
	} else if at.firstMessage() <= 1 {
		sh.dropEarlier(doc.Resource)
	} else if run := sh.earlier[doc.Resource]; len(run) == 0 {
		return
	} else if last := run[len(run)-1]; last.firstMessage()+last.doc().Texts != at.firstMessage() {
		return
	}
	doc.state = read
	if at.live++; doc.GoesOn {
		sh.earlier[doc.Resource] = append(sh.earlier[doc.Resource], at)
	} else {
		sh.dropLast(doc.Resource)
		sh.places[keyOf(doc.Resource)] = at
	}
}

// admitStored goes through the batches that were found on the disk. Nothing there says which rows had been dropped,
// so it takes those of the last reading of each current version.
func (sh *shelf) admitStored(isCurrent func(*document) bool) {
	last := map[queued]int32{}
	key := func(doc *document) queued { return queued{sh, doc.Resource, doc.Version} }
	for _, b := range sh.batches {
		for row := range b.Rows {
			if doc := &b.Rows[row]; doc.Reading > 0 {
				last[key(doc)] = max(last[key(doc)], doc.Reading)
			}
		}
	}
	var parts []place
	for _, b := range sh.batches {
		for row := range b.Rows {
			switch at := (place{b, row}); {
			case at.doc().Reading < last[key(at.doc())] || !isCurrent(at.doc()):
			case at.doc().GoesOn || at.firstMessage() > 1:
				parts = append(parts, at)
			default:
				sh.admit(at)
			}
		}
	}
	slices.SortStableFunc(parts, func(a, b place) int { return cmp.Compare(a.firstMessage(), b.firstMessage()) })
	for _, at := range parts {
		sh.admit(at)
	}
	for resource := range sh.earlier {
		if _, ended := sh.find(resource); !ended {
			sh.dropEarlier(resource)
		}
	}
	sh.markStale()
}

// markStale has every dropped row leave the disk.
func (sh *shelf) markStale() {
	for _, b := range sh.batches {
		b.stale = b.live < len(b.Rows)
	}
}

// move puts a copy of a live row in its place.
func (sh *shelf) move(from, to place) {
	doc := to.doc()
	if run := sh.earlier[doc.Resource]; doc.GoesOn {
		run[slices.Index(run, from)] = to
	} else {
		sh.places[keyOf(doc.Resource)] = to
	}
	from.drop()
	doc.state, doc.Gap = read, from.doc().Gap
	to.live++
}

// sweep lets go of the batches with no live row.
func (sh *shelf) sweep() {
	sh.batches = slices.DeleteFunc(sh.batches, func(b *batch) bool { return b.live == 0 })
	if sh.listing != nil && sh.listing.live == 0 {
		sh.listing = nil
	}
}
