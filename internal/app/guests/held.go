package guests

import "harborline/internal/base/codec"

// heldTopic, with a group's ID, tells those of the team who cannot read the copy that a version is held back from it.
// It counts the times that a hold began or ended. So the highest count is the latest, whatever the clocks say, and it is odd during a hold.
const heldTopic = "share-held/"

func (s *Service) holdChanges(l link) (highest uint64) {
	for _, count := range adminNotes[uint64](s, l, heldTopic) {
		highest = max(highest, count)
	}
	return highest
}

func isHold(changes uint64) bool { return changes%2 == 1 }

// tellOfHold writes only if the team has been told otherwise.
func (s *Service) tellOfHold(l link, held bool) error {
	changes := s.holdChanges(l)
	if isHold(changes) == held {
		return nil
	}
	_, err := s.Vault.SetNote(l.team, heldTopic+l.group.ID.String(), codec.Marshal(changes+1))
	return err
}
