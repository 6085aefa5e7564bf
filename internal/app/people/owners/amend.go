package owners

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// amend returns the charter that a request asks for, and the cards of its new owners.
func (s *Service) amend(ctx context.Context, space authority.SpaceID, req schema.OwnersRequest) (next authority.Charter, added []identity.Card, err error) {
	var charters []authority.Charter
	if err := s.Node.Graph(space, func(g *authority.Graph) { charters, next.Owners = g.Charters(), slices.Clone(g.Owners()) }); err != nil {
		return next, nil, err
	}
	for _, who := range req.Remove {
		person, err := s.Names.Member(space, who)
		if err != nil {
			return next, nil, err
		}
		at := slices.Index(next.Owners, person)
		if at < 0 {
			return next, nil, schema.Errorf(schema.CodeNotFound, "%q is not an owner", input.Clip(who)).WithHint("`harborline revoke` removes anyone else")
		}
		next.Owners = slices.Delete(next.Owners, at, at+1)
	}
	for _, who := range req.Add {
		card, err := s.cardOf(ctx, space, who)
		if err != nil {
			return next, nil, err
		}
		if slices.Contains(next.Owners, card.Person) {
			return next, nil, schema.Errorf(schema.CodeExists, "%q is an owner already", input.Clip(who))
		}
		next.Owners, added = append(next.Owners, card.Person), append(added, card)
	}
	if next.Owners = codec.SortIDs(next.Owners); len(next.Owners) == 0 {
		return next, nil, schema.Errorf(schema.CodeInvalid, "that would leave the space with no owner").WithHint("name a new one in the same change, with --add WHO")
	}
	if err := s.checkKeysStay(space, next.Owners); err != nil {
		return next, nil, err
	}
	if next.Trustees, err = s.amendTrustees(ctx, space, charters, req.Trustees); err != nil {
		return next, nil, err
	}
	if len(charters) == 1 && slices.Equal(next.Owners, charters[0].Owners) && sameQuorum(next.Trustees, charters[0].Trustees) {
		return next, nil, schema.Errorf(schema.CodeInvalid, "that would change neither the owners nor the trustees")
	}
	return next, added, nil
}

// checkKeysStay keeps an owner from leaving before one of those who stay has been given every key.
func (s *Service) checkKeysStay(space authority.SpaceID, owners []identity.PersonID) error {
	_, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (_ struct{}, err error) {
		hasKeys := func(person identity.PersonID) bool { return g.Level(person, space.Root()) == authority.Admin }
		if g.IsOwner(s.Device.ID()) && !slices.ContainsFunc(owners, hasKeys) {
			err = schema.Errorf(schema.CodeInvalid, "once you are out you can give your successor no keys, and some documents might never open again").
				WithHint("first make them an admin or an owner, and then remove yourself")
		}
		return struct{}{}, err
	})
	return err
}

func (s *Service) amendTrustees(ctx context.Context, space authority.SpaceID, charters []authority.Charter, wanted *schema.Quorum) (authority.Quorum, error) {
	if wanted != nil {
		cards, err := input.ResolveAll(wanted.People, func(who string) (identity.Card, error) { return s.cardOf(ctx, space, who) })
		if err != nil {
			return authority.Quorum{}, err
		}
		return input.Quorum(cards, wanted.Need)
	}
	if slices.ContainsFunc(charters, func(c authority.Charter) bool { return !sameQuorum(c.Trustees, charters[0].Trustees) }) {
		return authority.Quorum{}, schema.Errorf(schema.CodeConflict, "two changes that contest each other name different trustees").
			WithHint("settle that first, with `harborline owner trustees`")
	}
	return charters[0].Trustees, nil
}

func sameQuorum(a, b authority.Quorum) bool {
	return a.Need == b.Need && slices.Equal(a.People, b.People)
}

// cardOf returns the latest card of a contact or a member.
func (s *Service) cardOf(ctx context.Context, space authority.SpaceID, who string) (identity.Card, error) {
	person, err := s.Names.Member(space, who)
	if err != nil {
		return identity.Card{}, err
	}
	card, unknown := s.Contacts.Resolve(who)
	if unknown != nil {
		card = identity.Card{Person: person}
	}
	var late <-chan identity.Card
	if !s.Self.IsAlias { // which must not be seen to ask about a colleague
		card, late = s.Reach.RefreshCard(ctx, card)
	}
	card, err = catalog.InGraph(s.Node, space, func(g *authority.Graph) (identity.Card, error) { return dial.WithEnrolled(g, card), nil })
	if card, _ = dial.AwaitDevices(ctx, card, late); err == nil && len(card.Live()) == 0 {
		err = dial.ErrNoDevices(card)
	}
	return card, cmp.Or(err, s.Reach.CheckMayReadIn(space, card))
}
