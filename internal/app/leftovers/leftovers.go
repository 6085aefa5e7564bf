// Package leftovers tells a scope's admins of documents whose text was erased at the other end of a move.
//
// An erasure destroys only what its signer named, where they have the right. It can miss the history that a move left
// behind, and a copy that a move made without their knowing. A device that sees both ends leaves a note beside what
// stays. That asks for an erasure and orders none, so anyone's word will do.
package leftovers

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// topic, with a document's ID, holds a [Kind].
const topic = "erased-elsewhere/"

// Kind says which end of a move stays.
type Kind byte

// The kinds.
const (
	// Copy was made from a text that has been erased.
	Copy Kind = iota + 1
	// History is that of a document which has been erased where it moved to.
	History
)

// Note says that a document stays. The public scope has no notes.
func Note(v *vault.Vault, doc vault.Doc, kind Kind) error {
	if doc.Scope.ID == doc.Scope.Space.Public() {
		return nil
	}
	_, err := v.SetNote(doc.Scope, topic+doc.Resource.String(), []byte{byte(kind)})
	return err
}

// MayBe reports whether a document is noted as a kind of leftover, or its notes cannot be read.
func MayBe(v *vault.Vault, doc vault.Doc, kind Kind) bool {
	notes, err := v.Notes(doc.Scope, topic+doc.Resource.String())
	return err != nil || slices.ContainsFunc(notes, func(n vault.Note) bool { return len(n.Value) == 1 && Kind(n.Value[0]) == kind })
}

// Finder finds leftovers in the scopes that this device reads.
type Finder struct{ Catalog *catalog.Catalog }

// Departures returns the deleted documents that say they went on as another, by that one's ID. With an error, some are missing.
func (f Finder) Departures() (into map[item.ResourceID][]vault.Entry, failed error) {
	into = map[item.ResourceID][]vault.Entry{}
	for _, space := range f.Catalog.Node.Spaces() {
		for _, id := range f.Catalog.ReadableScopes(space) {
			deleted, err := f.Catalog.Vault.ListDeleted(vault.Scope{Space: space, ID: id})
			if !errors.Is(err, vault.ErrForbidden) { // A scope that was just lost has none.
				failed = errors.Join(failed, err)
			}
			for _, old := range deleted {
				if old.Action == document.MovedAway {
					into[old.Successor] = append(into[old.Successor], old)
				}
			}
		}
	}
	return into, failed
}

// NoteHistories notes what a space's erased documents have left where they were moved from. It is a [trails.Job].
func (f Finder) NoteHistories(_ context.Context, space authority.SpaceID) ([]vault.Trail, error) {
	var gone []item.ResourceID
	eraser := &f.Catalog.Node.Eraser
	for _, in := range f.Catalog.ReadableScopes(space) {
		for resource := range eraser.ErasedIn(space, in) {
			if eraser.WasErased(space, in, resource) {
				gone = append(gone, resource)
			}
		}
	}
	if len(gone) == 0 {
		return nil, nil
	}
	into, failed := f.Departures()
	for ; len(gone) > 0; gone = gone[1:] {
		for _, old := range into[gone[0]] {
			gone = append(gone, old.Resource)
			failed = errors.Join(failed, Note(f.Catalog.Vault, vault.Doc{Scope: old.Scope, Resource: old.Resource}, History))
		}
		delete(into, gone[0]) // Writers can make the moves go round.
	}
	return nil, failed
}

// In names the leftovers of a space that this device's person administers or has noted, as commands take them.
func (f Finder) In(space authority.SpaceID) (names []string) {
	v := f.Catalog.Vault
	for _, id := range f.Catalog.ReadableScopes(space) {
		in := vault.Scope{Space: space, ID: id}
		var left []item.ResourceID
		for _, about := range v.Topics(in, topic) {
			if resource, err := item.ParseResourceID(about[len(topic):]); err == nil && f.asks(vault.Doc{Scope: in, Resource: resource}) {
				left = append(left, resource)
			}
		}
		if len(left) == 0 {
			continue
		}
		listing, _ := v.List(in) // They are named once they can be read.
		deleted, _ := v.ListDeleted(in)
		for _, entry := range slices.Concat(listing.Entries, deleted) {
			if slices.Contains(left, entry.Resource) {
				names = append(names, f.Catalog.ScopePath(in)+":"+entry.Path)
			}
		}
	}
	slices.Sort(names)
	return names
}

// asks reports whether a note about a document is for this device, and has yet to be answered.
func (f Finder) asks(doc vault.Doc) bool {
	notes, _ := f.Catalog.Vault.Notes(doc.Scope, topic+doc.Resource.String()) // Those that can be read are returned all the same.
	level, _ := f.Catalog.LevelIn(doc.Scope)                                  // on failure it is none
	return slices.ContainsFunc(notes, func(n vault.Note) bool {
		return len(n.Value) == 1 && (level == authority.Admin || n.Author == f.Catalog.Device.ID() && Kind(n.Value[0]) == Copy) && f.stays(doc, Kind(n.Value[0]))
	})
}

func (f Finder) stays(doc vault.Doc, kind Kind) bool {
	v := f.Catalog.Vault
	if kind == History { // The erasure may have been refused.
		t := v.Trail(doc)
		return len(t.Docs) > 1 && t.Fate == vault.FateErased || t.Fate == vault.FateUnseen && t.Current.Action == document.MovedAway
	}
	log, _ := v.Log(doc.Scope, doc.Resource) // One that is erased has none.
	return len(log) > 0 && !v.FirstErased(doc) && !slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Action == document.Restored })
}
