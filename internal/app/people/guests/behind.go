package guests

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Only admins read a guest's copy, so they tell the rest of the team which version it has. A writer then sees that her change still waits for one of them.

func (s *Service) wasPassedOn(l link, version item.ID) bool {
	return slices.Contains(catalog.ShareNotes[item.ID](s.Catalog, l.team, note.PassedTopic, l.group.ID), version)
}

// tellOfText says that the copy has the text of a version of the original. While someone types, that waits for a pause.
func (r *round) tellOfText(original vault.Entry) error {
	if err := r.tellOfHold(r.link, false); err != nil || r.wasPassedOn(r.link, original.Version) {
		return err
	} else if r.justChanged != nil && len(original.Edits) > 0 && r.justChanged(r.Resource) {
		return errTyping
	}
	_, err := r.Vault.SetNote(r.team, note.PassedTopic+r.group.ID.String(), codec.Marshal(original.Version))
	return err
}
