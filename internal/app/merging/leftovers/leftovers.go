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
	"strings"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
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
	// Text is that of a document which goes on where it moved to, but without the version that the move made.
	Text
)

// IsTopic reports whether a note is about a leftover, or may lead to one.
func IsTopic(about string) bool {
	return strings.HasPrefix(about, topic) || strings.HasPrefix(about, resolve.UnmovedTopic)
}

// Subject returns the document that a note calls a leftover, or says was erased unmoved.
func Subject(about string) (item.ResourceID, bool) {
	for _, prefix := range []string{topic, resolve.UnmovedTopic} {
		if id, is := strings.CutPrefix(about, prefix); is {
			resource, err := item.ParseResourceID(id)
			return resource, err == nil
		}
	}
	return item.ResourceID{}, false
}

// Note says that a document stays. The public scope has no notes.
func Note(v *vault.Vault, doc vault.Doc, kind Kind) error {
	if doc.Scope.ID == doc.Scope.Space.Public() {
		return nil
	}
	_, err := v.SetNote(doc.Scope, topic+doc.Resource.String(), []byte{byte(kind)})
	return err
}

// Is reports whether a document is noted as one of some kinds of leftover.
func Is(v *vault.Vault, doc vault.Doc, kinds ...Kind) (bool, error) {
	notes, err := v.Notes(doc.Scope, topic+doc.Resource.String())
	return slices.ContainsFunc(notes, func(n vault.Note) bool { return len(n.Value) == 1 && slices.Contains(kinds, Kind(n.Value[0])) }), err
}

// MayBe is [Is], and also true if the notes cannot be read.
func MayBe(v *vault.Vault, doc vault.Doc, kinds ...Kind) bool {
	is, err := Is(v, doc, kinds...)
	return is || err != nil
}

// NoteText notes a document that has moved away, if the text that it took along has been erased further on.
func NoteText(v *vault.Vault, end vault.Entry) error {
	doc := vault.Doc{Scope: end.Scope, Resource: end.Resource}
	if !v.ErasedAlong(v.Trail(doc), end.Version) || MayBe(v, doc, Copy, History) {
		return nil
	}
	return Note(v, doc, Text)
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

// NoteHistories notes what a space's erased documents have left where they were moved from.
func (f Finder) NoteHistories(_ context.Context, space authority.SpaceID) ([]vault.Trail, error) {
	var touched []item.ResourceID
	v, eraser, gone := f.Catalog.Vault, &f.Catalog.Node.Eraser, map[item.ResourceID]bool{}
	for _, in := range f.Catalog.ReadableScopes(space) {
		for resource := range eraser.ErasedIn(space, in) {
			if gone[resource] = eraser.WasErased(space, in, resource); gone[resource] {
				touched = append(touched, resource)
			} else if v.FirstErased(vault.Doc{Scope: vault.Scope{Space: space, ID: in}, Resource: resource}) {
				touched = slices.Insert(touched, 0, resource) // Those that are gone are followed first.
			}
		}
	}
	if len(touched) == 0 {
		return nil, nil
	}
	into, failed := f.Departures()
	for len(touched) > 0 {
		next := touched[len(touched)-1]
		touched = touched[:len(touched)-1]
		for _, old := range into[next] {
			if touched = append(touched, old.Resource); gone[next] {
				gone[old.Resource] = true
				failed = errors.Join(failed, Note(v, vault.Doc{Scope: old.Scope, Resource: old.Resource}, History))
			} else {
				failed = errors.Join(failed, NoteText(v, old))
			}
		}
		delete(into, next) // Writers can make the moves go round.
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
	if kind == Text {
		end, _ := v.Stat(doc.Scope, doc.Resource, item.ID{}) // One that is erased has none.
		fate, _ := f.Catalog.Node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, v.TextOf(doc, end.Version))
		return end.Action == document.MovedAway && fate != replicate.Erased
	}
	if kind == History { // The erasure may have been refused.
		t := v.Trail(doc)
		return len(t.Docs) > 1 && t.Fate == vault.FateErased || t.Fate == vault.FateUnseen && t.Current.Action == document.MovedAway
	}
	log, _ := v.Log(doc.Scope, doc.Resource) // One that is erased has none.
	return len(log) > 0 && !v.FirstErased(doc) && !slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Action == document.Restored })
}
