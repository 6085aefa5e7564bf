package members

import (
	"context"

	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/schema"
)

// Whatever is signed for the list, or asked of it, goes out under this person's everyday key. So a source's key must be in none of it.
// A person's key gets there in three ways only: [Service.listingOf], [Service.signListing] and [Service.Suspend].

// Secrecy says whether a person's key may be shown beside this person's everyday one.
type Secrecy uint8

const (
	// NoSource may.
	NoSource Secrecy = iota
	// MaybeSource is someone whom this device does not know, while it lacks a source's space.
	MaybeSource
	// Source is a source of this person's, or an alias by which they meet one.
	Source
)

func errSource() error {
	return schema.Errorf(schema.CodeForbidden, "that is a source of yours, and the list of members would show that to the keepers and the community peers").
		WithHint("a source is in no space but their own, and `harborline offboard` removes them from that")
}

// freshCard looks up someone who is to be on the list. A source is refused first, since even that lookup comes from this device's address.
func (s *Service) freshCard(ctx context.Context, who string) (identity.Card, error) {
	if card, err := s.Names.Grantee(who); err == nil && s.Secrecy(card.Person) == Source {
		return identity.Card{}, errSource()
	}
	return s.Reach.FreshCard(ctx, who)
}

// checkMaySuspend lets through someone who may be a source only if the list has them already.
func (s *Service) checkMaySuspend(ctx context.Context, person identity.PersonID) error {
	switch s.Secrecy(person) {
	case Source:
		return errSource()
	case MaybeSource:
		if listing, err := s.listingOf(ctx, person); err != nil || listing != nil {
			return err
		}
		return schema.Errorf(schema.CodeForbidden, "they are not on the list, and may be the source of a space that this device lacks").
			WithHint("do this on a device that has all your sources' spaces")
	default:
		return nil
	}
}

// listingOf returns a person's latest listing, or nil.
func (s *Service) listingOf(ctx context.Context, person identity.PersonID) (*memberlist.Entry, error) {
	q := memberlist.Search{Person: person}
	switch s.Secrecy(person) {
	case Source:
		return nil, nil
	case MaybeSource: // It asks for everyone whose key has the same first byte.
		q = memberlist.Search{After: identity.PersonID{person[0]}}
	case NoSource:
	}
	for {
		found, next, err := s.page(ctx, q)
		if err != nil {
			return nil, err
		}
		for _, e := range found {
			if e.Person == person {
				return e, nil
			}
		}
		if q.After = next; next == (identity.PersonID{}) || next[0] != person[0] {
			return nil, nil
		}
	}
}
