package redacting

import (
	"errors"
	"slices"

	"harborline/internal/app/merging/redacted"
	"harborline/internal/content/vault"
)

func (s *Service) notesOf(doc vault.Doc) redacted.Notes {
	return redacted.Notes{Vault: s.Vault, Node: s.Node, Doc: doc}
}

// withPlaces adds to an intent where the latest of the versions that go have the words. It is only for words that a person has named.
func (s *survey) withPlaces(intent Intent) (Intent, error) {
	intent.Steps = slices.Clone(intent.Steps)
	for i := range intent.Steps {
		each := &intent.Steps[i]
		m := s.member(each.Doc)
		for _, r := range slices.Backward(m.log) {
			if m.isPublic() || len(each.Places) == redacted.MaxVersions {
				break
			} else if !s.has[r.Version] || !s.goes[r.Version] {
				continue
			}
			held, err := s.notesOf(each.Doc).Hold(r.Version)
			if err == nil {
				each.Places = append(each.Places, held.Seal(s.words.List))
			} else if !errors.Is(err, vault.ErrNotFound) { // It may just have been thinned.
				return intent, err
			}
		}
	}
	return intent, nil
}

// tell notes the places, ahead of the erasure that makes a colleague's device look for them. The words must go even if that fails.
func (w *work) tell(s step) error {
	notes, err := w.notesOf(s.Doc).Write(s.Places)
	w.Life.LogFailure("noting the places of a redaction", err)
	for _, note := range notes {
		w.written = append(w.written, vault.Entry{Scope: s.Doc.Scope, Version: note})
	}
	return nil
}
