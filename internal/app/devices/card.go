package devices

import (
	"harborline/internal/identity"
)

// LearnOwnCard keeps the devices and retirements that the person's other devices published.
func (s *Service) LearnOwnCard(card identity.Card) {
	var before identity.Card
	err := s.Self.Stored.Update(func(known *identity.Card) (*identity.Card, error) {
		if known != nil {
			before, card = *known, known.Merge(card)
		}
		return &card, nil
	})
	s.Life.LogFailure("keeping the card", err)
	s.announceDevices(before, card)
	s.Upkeep.MarkAll()
}
