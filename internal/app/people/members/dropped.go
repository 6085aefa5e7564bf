package members

import (
	"context"
	"errors"
	"fmt"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// A change of keepers signs again the listings of those who leave, but only as far as it has heard of them.
// A member whose listing crossed it is the one who can tell, so their device shows that listing to the present keepers.
// Former keepers can sign anything, so it is a question.

// DroppedKind is the notice that has such a listing.
const DroppedKind = "dropped"

// dropped reads a listing, and returns nil unless it would count but for its signer, who was a keeper.
func (s *Service) dropped(raw []byte) (listing *memberlist.Entry) {
	if e, err := memberlist.ParseTrusted(raw); err == nil && e.Kind == memberlist.Listing {
		s.Mesh.MemberList(func(l *memberlist.List) {
			if errors.Is(l.Check(e), memberlist.ErrNotKeepers) && e.Number == l.Suspensions(e.Person) && l.WasKeeper(e.Signers()[0]) {
				listing = e
			}
		})
	}
	return listing
}

// tellIfDropped is for a member of whom the home peer has no listing. It tells the keepers once.
func (s *Service) tellIfDropped(ctx context.Context, m Membership) error {
	own := s.dropped(m.Listing)
	if own == nil {
		return nil
	} else if told, _ := s.Declined.Lookup(codec.FormatID(own.ID())); told {
		return nil
	} else if err := await.Sleep(ctx, droppedWait); err != nil {
		return err
	} else if latest, err := s.listingOf(ctx, own.Person); err != nil {
		return err
	} else if latest != nil {
		return s.keepListing(latest)
	} else if err := s.tellKeepers(ctx, DroppedKind, m.Listing); err != nil {
		return err
	}
	return s.settle(codec.FormatID(own.ID()))
}

// ReceiveDropped asks this keeper whether to list its sender again.
func (s *Service) ReceiveDropped(notice mesh.Notice) error {
	m := s.Membership.Get()
	e, err := memberlist.Parse(notice.Payload)
	if err != nil || m == nil || e.Person != notice.From.Person() {
		return nil //nolint:nilerr // it would be no better the next time
	}
	ctx, cancel := s.Life.Bound(s.Life.Ctx, syncWait)
	defer cancel()
	if err := s.Mesh.SyncMembers(ctx); err != nil || s.dropped(notice.Payload) == nil || !s.IsKeeper() {
		return err
	} else if listing, err := s.listingOf(ctx, e.Person); err != nil || listing != nil {
		return err
	}
	return s.ask(codec.FormatID(e.ID()), asked{From: e.Person, Dropped: notice.Payload, Text: fmt.Sprintf(
		"%s listed %q (%s), who is no longer on the list, since that crossed a change of keepers or was signed after one. Accept to list them yourself.",
		s.describe(ctx, e.Signers()[0].Person()), nameIn(*m, e), schema.Names(nil).Of(e.Person.String()))})
}

func (s *Service) listAgain(e *memberlist.Entry) func(context.Context, schema.MemberAnswer) (schema.MemberDecision, error) {
	return func(ctx context.Context, _ schema.MemberAnswer) (schema.MemberDecision, error) {
		m, err := s.membership()
		if err == nil {
			_, err = s.Add(ctx, schema.NewMemberRequest{Name: nameIn(m, e), Who: apitypes.ID(e.Person)})
		}
		return schema.MemberDecision{Text: "They are on the list again."}, err
	}
}

// overtaken returns a proposed suspension that would stand but for a change of keepers since, or nil.
func (s *Service) overtaken(a asked) (proposed *memberlist.Entry) {
	if e, err := memberlist.ParseTrusted(a.Proposal); err == nil && e.Kind == memberlist.Suspension {
		s.Mesh.MemberList(func(l *memberlist.List) {
			if now := l.Charter(); e.Under != now.ID() && e.Number == l.Suspensions(e.Person)+1 && now.IsKeeper(s.Device.Chain()) && now.IsKeeper(e.Signers()[0]) {
				proposed = e
			}
		})
	}
	return proposed
}
