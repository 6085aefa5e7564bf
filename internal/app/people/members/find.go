package members

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// page returns the listings of a search that count, and where the next page starts. A home peer can leave people out, but cannot add any.
func (s *Service) page(ctx context.Context, q memberlist.Search) (found []*memberlist.Entry, next identity.PersonID, _ error) {
	found, err := s.Mesh.FindMembers(ctx, q)
	if m := s.Membership.Get(); errors.Is(err, mesh.ErrNotListed) && m != nil {
		s.showListing(ctx, *m)
		found, err = s.Mesh.FindMembers(ctx, q)
	}
	if len(found) == memberlist.PageSize {
		if next = found[len(found)-1].Person; next.String() <= q.After.String() {
			return nil, identity.PersonID{}, schema.Errorf(schema.CodeUnavailable, "this device's community peer lists the members out of order")
		}
	}
	s.Mesh.MemberList(func(l *memberlist.List) {
		found = slices.DeleteFunc(found, func(e *memberlist.Entry) bool { return e.Kind != memberlist.Listing || l.Check(e) != nil })
	})
	return found, next, explain(err)
}

// showListing gives this person's listing to their home peer, which the gossip may not have reached yet.
func (s *Service) showListing(ctx context.Context, m Membership) {
	if own, err := memberlist.ParseTrusted(m.Listing); err == nil {
		_ = s.Mesh.PutMembers(ctx, own) // What is asked next shows whether it counts.
	}
}

// all returns the listings on every page of a search.
func (s *Service) all(ctx context.Context, q memberlist.Search) (all []*memberlist.Entry, _ error) {
	for {
		found, next, err := s.page(ctx, q)
		if all, q.After = append(all, found...), next; err != nil || next == (identity.PersonID{}) {
			return all, err
		}
	}
}

func nameIn(m Membership, e *memberlist.Entry) string { return input.NameOrNothing(m.Secret.Open(e)) }

// Find returns a page of members.
func (s *Service) Find(ctx context.Context, q schema.MemberSearch) (out schema.Members, _ error) {
	search := memberlist.Search{}
	m, err := s.current(ctx)
	if err == nil && q.After != "" {
		search.After, err = input.ParseID[identity.PersonID]("person ID", q.After)
	}
	if err != nil {
		return out, err
	}
	var found []*memberlist.Entry
	var next identity.PersonID
	if search.Tags = m.Secret.Tags(q.Name); q.Keepers {
		found, err = s.keepersListings(ctx)
	} else {
		found, next, err = s.page(ctx, search)
	}
	if next != (identity.PersonID{}) {
		out.Next = next.String()
	}
	keepers := s.charter().Keepers
	for _, e := range found {
		if name := nameIn(m, e); memberlist.Matches(name, q.Name) {
			contact, _ := s.Contacts.Table.Lookup(e.Person)
			out.Members = append(out.Members, schema.Member{
				Person: e.Person.String(), Name: name, Contact: contact.Name, Keeper: slices.Contains(keepers, e.Person), Suspended: e.Number < s.Suspensions(e.Person),
			})
		}
	}
	slices.SortFunc(out.Members, func(a, b schema.Member) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Person, b.Person))
	})
	return out, err
}

func (s *Service) charter() (charter memberlist.Statement) {
	s.Mesh.MemberList(func(l *memberlist.List) { charter = l.Charter().Statement })
	return charter
}

// keepersListings has an empty listing for a keeper who has none.
func (s *Service) keepersListings(ctx context.Context) (found []*memberlist.Entry, _ error) {
	for _, keeper := range s.charter().Keepers {
		e, err := s.listingOf(ctx, keeper)
		if err != nil {
			return nil, err
		}
		found = append(found, cmp.Or(e, &memberlist.Entry{Statement: memberlist.Statement{Person: keeper}}))
	}
	return found, nil
}

// Resolve reads a contact, a card or an ID, or else the whole name of one person on the list.
// A name on the list is not verified, so it must never say whom to give access to.
func (s *Service) Resolve(ctx context.Context, who string) (identity.PersonID, error) {
	card, unknown := s.Names.Grantee(who)
	if schema.CodeOf(unknown) != schema.CodeNotFound || s.Membership.Get() == nil {
		return card.Person, unknown
	}
	found, err := s.Called(ctx, who)
	switch {
	case err != nil:
		return identity.PersonID{}, err
	case len(found) == 0:
		return identity.PersonID{}, schema.Errorf(schema.CodeNotFound, "there is no contact or member called %q", input.Clip(who)).WithHint("`harborline members find` searches the list")
	case len(found) > 1:
		return identity.PersonID{}, input.Ambiguous("members", who, found)
	}
	return found[0], nil
}

// Called returns the people on the list who have a whole name.
func (s *Service) Called(ctx context.Context, name string) (found []identity.PersonID, _ error) {
	m, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	listings, err := s.namesakes(ctx, m, name)
	for _, e := range listings {
		found = append(found, e.Person)
	}
	return found, err
}

// namesakes returns the listings that have a whole name, whether or not their people are suspended.
func (s *Service) namesakes(ctx context.Context, m Membership, name string) ([]*memberlist.Entry, error) {
	listings, err := s.all(ctx, memberlist.Search{Tags: m.Secret.Tags(name)})
	return slices.DeleteFunc(listings, func(e *memberlist.Entry) bool { return name == "" || nameKey(nameIn(m, e)) != nameKey(name) }), err
}

// nameKey is the same for two names of people or teams that differ only in case.
func nameKey(name string) string { return strings.ToLower(input.NormalName(name)) }

// NameOf returns this person's own name for someone, or else the list's, or else nothing.
func (s *Service) NameOf(ctx context.Context, person identity.PersonID) string {
	if name := s.Names.In(catalog.AnySpace)[person.String()]; name != "" {
		return name
	} else if m := s.Membership.Get(); m != nil {
		if e, _ := s.listingOf(ctx, person); e != nil { // The ID does without.
			return nameIn(*m, e)
		}
	}
	return ""
}

// describe names a person so that a namesake could not pass for them.
func (s *Service) describe(ctx context.Context, person identity.PersonID) string {
	short := schema.Names(nil).Of(person.String())
	if name := s.NameOf(ctx, person); name != "" {
		return name + " (" + short + ")"
	}
	return short
}
