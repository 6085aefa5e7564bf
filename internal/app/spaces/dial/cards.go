package dial

import (
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// CheckMayRead refuses a community peer, however it was named: a key cannot be taken back.
// Only their cards have an address, and only their devices are in the directory or a link's hosts.
func (s *Service) CheckMayRead(card identity.Card) error {
	if card.Address != "" || slices.ContainsFunc(card.Devices, func(chain identity.Chain) bool {
		_, listed := s.Mesh.Address(chain.Device())
		return listed
	}) {
		return schema.Errorf(schema.CodeInvalid, "that is a community peer, and its operator would read every document").
			WithHint("to make it a host, run `harborline host add SPACE CARD`; to let its operator in, ask for their personal card")
	}
	return nil
}

// CheckMayReadSource is CheckMayRead for someone who would get the keys of a source's space, or a share of them.
func (s *Service) CheckMayReadSource(card identity.Card) error {
	if card.BeganInBrowser() {
		return schema.Errorf(schema.CodeForbidden, "the identity %.12s was started on a phone, so it cannot be trusted with a source's space", card.Person).
			WithHint("name one that was started on a computer")
	}
	return s.CheckMayRead(card)
}

// CheckMayReadIn is CheckMayReadSource in a source's space, and CheckMayRead in any other.
func (s *Service) CheckMayReadIn(space authority.SpaceID, card identity.Card) error {
	if s.Catalog.KnownForSource(space) {
		return s.CheckMayReadSource(card)
	}
	return s.CheckMayRead(card)
}

// CheckMayEnter keeps a source's space to those who have been in it. The zero person is whoever accepts an invitation.
// A colleague's everyday key in its graph would tell its hosts, and the source, whose space it is.
func (s *Service) CheckMayEnter(space authority.SpaceID, person identity.PersonID) error {
	if !s.Self.IsAlias {
		return nil
	}
	known := false
	if err := s.Node.Graph(space, func(g *authority.Graph) { known = len(g.Devices(person)) > 0 }); err != nil || known {
		return err
	}
	return schema.Errorf(schema.CodeForbidden, "this is a source's space, and letting someone else in would show its hosts and the source who you work with").
		WithHint("move the documents to a space that you share with them")
}

// WithEnrolled returns a card with the devices that a space knows for its
// person, and without those that the space has retired.
func WithEnrolled(g *authority.Graph, card identity.Card) identity.Card {
	card = card.Merge(identity.Card{Person: card.Person, Devices: g.Devices(card.Person)})
	card.Devices = slices.DeleteFunc(slices.Clone(card.Devices), g.Retired)
	return card
}

// ErrNoDevices is the refusal of a card with no live device.
func ErrNoDevices(card identity.Card) error {
	return schema.Errorf(schema.CodeNotFound, "no live device is known for the person %.12s", card.Person).
		WithHint("ask them for their current card, which `harborline id` prints")
}

// RefreshCard asks a person's home peers for their card, so that a retired
// device gets no key and a new one does. If they are slow it returns the card
// as it was, and a channel that delivers the outcome.
func (s *Service) RefreshCard(ctx context.Context, card identity.Card) (identity.Card, <-chan identity.Card) {
	if s.Mesh.Status().Peers == 0 || card.Person == s.Device.Person() {
		return card, nil
	}
	outcome := make(chan identity.Card, 1)
	go func() { // not a task of the peer's, which might never run and so never answer
		ctx, cancel := s.Life.Bound(context.WithoutCancel(ctx), cardLookupTimeout)
		defer cancel()
		found, _ := s.Mesh.LookupAddressee(ctx, card.Person) // nothing found adds nothing
		outcome <- card.Merge(found)
	}()
	select {
	case fresh := <-outcome:
		s.Contacts.RefreshContact(fresh)
		return fresh, nil
	case <-time.After(cardWait):
	case <-ctx.Done():
	}
	return card, outcome
}

// AwaitDevices waits for the rest of a slow [Service.RefreshCard] if the card has no device to go ahead with.
// It returns the card, and late if that is still to come.
func AwaitDevices(ctx context.Context, card identity.Card, late <-chan identity.Card) (identity.Card, <-chan identity.Card) {
	if late == nil || len(card.Live()) > 0 {
		return card, late
	}
	select {
	case fresh := <-late:
		return fresh, nil
	case <-ctx.Done():
		return card, late
	}
}

// FreshCard resolves someone who is to read: a person with a device, and no community peer.
func (s *Service) FreshCard(ctx context.Context, who string) (identity.Card, error) {
	card, err := s.Contacts.Resolve(who)
	if err != nil {
		return card, err
	}
	card, late := s.RefreshCard(ctx, card)
	if card, _ = AwaitDevices(ctx, card, late); len(card.Live()) == 0 {
		return card, ErrNoDevices(card)
	}
	return card, s.CheckMayRead(card)
}
