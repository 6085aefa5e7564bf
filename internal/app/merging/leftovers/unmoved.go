package leftovers

import (
	"slices"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An admin's erasure destroys the end of a move that it had not seen, and a device whose link has just died takes
// itself to be in touch. Finding the copy then takes a search of every scope, so only those who move documents make it.

// NoteUnmoved comes before the erasure of a whole document.
func NoteUnmoved(v *vault.Vault, doc vault.Doc) {
	if now, err := v.Stat(doc.Scope, doc.Resource, item.ID{}); err == nil && now.Action != document.MovedAway {
		_, _ = v.SetNote(doc.Scope, resolve.UnmovedTopic+doc.Resource.String(), []byte{1}) // Nothing may hold up the erasure.
	}
}

// NoteMover comes before the end of a move.
func NoteMover(v *vault.Vault, from vault.Scope) error {
	if from.ID == from.Space.Public() { // It has no notes.
		return nil
	}
	_, err := v.SetNote(from, resolve.MoverTopic, []byte{1})
	return err
}

// WasErasedUnmoved reports whether a document that has been erased whole was still in its place, for all that its eraser knew.
func WasErasedUnmoved(v *vault.Vault, doc vault.Doc) (bool, error) {
	notes, err := v.Notes(doc.Scope, resolve.UnmovedTopic+doc.Resource.String())
	return slices.ContainsFunc(notes, func(n vault.Note) bool { return v.NotedWith(doc.Scope, n, authority.Write) }) || slices.Contains(v.ErasedApart(doc.Scope), doc.Resource), err
}

// ErasedUnmoved returns the erased documents that a device may have moved, unknown to their erasers.
func ErasedUnmoved(v *vault.Vault, in vault.Scope, by identity.DeviceID) []item.ResourceID {
	erased := v.ErasedApart(in)
	if notes, err := v.Notes(in, resolve.MoverTopic); err == nil && !slices.ContainsFunc(notes, func(n vault.Note) bool { return n.Author == by }) {
		return erased
	}
	for _, about := range v.Topics(in, resolve.UnmovedTopic) {
		resource, err := item.ParseResourceID(about[len(resolve.UnmovedTopic):])
		if t := v.Trail(vault.Doc{Scope: in, Resource: resource}); err == nil && t.Fate == vault.FateErased && len(t.Docs) == 1 {
			erased = append(erased, resource)
		}
	}
	return erased
}
