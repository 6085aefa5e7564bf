package erasing

import (
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/app/note"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
)

// noteFiles tells the scope's readers which files some versions were made of, so that no import brings them back.
func (j *job) noteFiles(at locate.Document, history []replicate.Revision) error {
	topic := note.ErasedFiles{}.Topic()
	notes, err := j.Vault.Notes(at.Scope, topic)
	if err != nil {
		return err
	}
	var erased note.ErasedFiles
	if i := slices.IndexFunc(notes, func(n vault.Note) bool { return n.Author == j.Ledger.Device.ID() }); i >= 0 {
		erased, _ = note.Unmarshal[note.ErasedFiles](notes[i].Value) // One that is malformed is replaced.
	}
	had := len(erased.Stamps)
	for _, r := range history[:min(len(history), maxFilesNoted)] {
		file, err := j.Vault.Stat(at.Scope, at.Resource, r.ID)
		if stamp := note.StampOf(file.Size, file.Time); err == nil && file.Size > 0 && !file.Time.Equal(file.Written) && !slices.Contains(erased.Stamps, stamp) {
			erased.Stamps = append(erased.Stamps, stamp)
		}
	}
	if len(erased.Stamps) > had {
		erased.Stamps = erased.Stamps[max(0, len(erased.Stamps)-note.MaxErasedFiles):]
		_, err = j.Vault.SetNote(at.Scope, topic, note.Marshal(erased))
	}
	return err
}
