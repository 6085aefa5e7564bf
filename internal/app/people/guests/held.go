package guests

import (
	"harborline/internal/app/lookup/note"
	"harborline/internal/base/codec"
)

func (s *Service) holdChanges(l link) uint64 { return s.Catalog.HoldChanges(l.team, l.group.ID) }

func isHold(changes uint64) bool { return changes%2 == 1 }

// tellOfHold writes only if the team has been told otherwise.
func (s *Service) tellOfHold(l link, held bool) error {
	changes := s.holdChanges(l)
	if isHold(changes) == held {
		return nil
	}
	_, err := s.Vault.SetNote(l.team, note.HeldTopic+l.group.ID.String(), codec.Marshal(changes+1))
	return err
}
