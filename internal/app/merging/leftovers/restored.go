package leftovers

import (
	"bytes"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// restoredTopic, with the ID of a document that was moved away, says that its text was restored as a new document.
// Whoever erases the original answers with the devices whose notes they had.
const restoredTopic = "restored/"

// NoteRestored comes before a moved document's text is restored as a new document.
func NoteRestored(v *vault.Vault, original vault.Doc) error {
	if original.Scope.ID == original.Scope.Space.Public() { // It has no notes.
		return nil
	}
	_, err := v.SetNote(original.Scope, restoredTopic+original.Resource.String(), []byte{1})
	return err
}

// AcknowledgeRestored comes before an erasure, and says which restores it has seen.
func AcknowledgeRestored(v *vault.Vault, original vault.Doc) {
	about := restoredTopic + original.Resource.String()
	notes, _ := v.Notes(original.Scope, about) // One that cannot be read is not seen.
	var seen []byte
	for _, n := range notes {
		seen = append(seen, n.Author[:]...)
	}
	if len(seen) > 0 {
		_, _ = v.SetNote(original.Scope, about, seen) // Nothing may hold up the erasure.
	}
}

// RestoredUnseen returns the documents whose text a device has restored, unknown to any eraser.
func RestoredUnseen(v *vault.Vault, in vault.Scope, by identity.DeviceID) (originals []item.ResourceID) {
	for _, about := range v.Topics(in, restoredTopic) {
		notes, _ := v.Notes(in, about) // Those that can be read are returned all the same.
		seen := slices.ContainsFunc(notes, func(n vault.Note) bool { return bytes.Contains(n.Value, by[:]) })
		if resource, err := item.ParseResourceID(about[len(restoredTopic):]); err == nil && !seen {
			originals = append(originals, resource)
		}
	}
	return originals
}
