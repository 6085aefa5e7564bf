package history

import "harborline/internal/sync/store"

// Removal is entries to remove from the store, and what to do once they are gone.
type Removal struct {
	Refs []store.Ref
	Done func()
	// Lost is set if they are a lost scope's, so that nothing need reach the disk first.
	Lost bool
	// secret is set if a person asked for them to be erased, so that the archive's free pages are overwritten too.
	secret bool
	// Strip, if set, is an item that is first to be stored again without its blobs.
	Strip Location
}

// Location is what it takes to read an item without the lock.
type Location struct {
	Entry *Entry
	// Apart is where the blobs are, unless that is with the item.
	Ref, Apart store.Ref
	RawSize    int
	// Bare is set if the blobs are not here, or not wanted.
	Bare bool
}

// Location returns where to read the item.
func (e *Entry) Location() Location {
	return Location{e, e.Ref, e.apart, int(e.RawSize), e.Bare()}
}
