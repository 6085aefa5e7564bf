package resolve

import (
	"harborline/internal/app/lookup/note"
	"harborline/internal/content/vault"
)

// hideFromReaders comes before a late redaction replaces a version that was made from a text of another scope, if there are new readers.
// From then on, those are not shown that version or the ones before it.
func (j *joiner) hideFromReaders(from vault.Scope, there vault.Entry) error {
	if there.Deleted || !j.Widens(from, there.Scope) {
		return nil
	}
	_, err := j.Vault.SetNote(there.Scope, note.ReplacedTopic+there.Resource.String(), there.Version[:])
	return err
}
