package devices

import (
	"slices"

	"harborline/internal/identity"
	"harborline/schema"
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

// offCard returns what to say of a device that came when the person's card was full, or else nil.
func (s *Service) offCard() *schema.Error {
	if card, own := s.Mesh.Card(), s.Device.Chain(); slices.Contains(card.Devices, own) || card.Retired(own) {
		return nil
	}
	return schema.Errorf(schema.CodeTooLarge, "you have %d other devices, which is the most, so this one hears of no new space", identity.MaxCardDevices).
		WithHint("retire one, with `harborline device retire ID --recovery-file FILE`")
}
