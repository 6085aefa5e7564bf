package members

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// WelcomeKind is the notice that tells a person that they have been listed.
const WelcomeKind = "welcome"

// Add lists a person, or makes an invitation that will.
func (s *Service) Add(ctx context.Context, req schema.NewMemberRequest) (schema.NewMember, error) {
	r := row{teams: req.Teams}
	m, err := s.asKeeper(ctx)
	if err == nil {
		r.name, err = input.CleanName(req.Name)
	}
	if err == nil && req.Who != "" {
		r.card, err = s.freshCard(ctx, req.Who)
	}
	if err != nil {
		return schema.NewMember{}, err
	}
	teams, err := input.ResolveAll(req.Teams, s.Teams.Led)
	if err != nil {
		return schema.NewMember{}, err
	} else if req.Who == "" {
		namesakes, err := s.namesakes(ctx, m, r.name)
		if err != nil {
			return schema.NewMember{}, err
		}
		links, err := s.invite(req.Expires, invitations.Invitation{Member: true, Name: r.name, Teams: teams, Suspensions: s.suspensionsOf(namesakes)})
		out := r.describe()
		out.Link = cmp.Or(links...)
		return out, err
	}
	listing, err := s.list(ctx, m, r.card, r.name, req.Again, 0)
	if err != nil {
		return schema.NewMember{}, err
	}
	return r.describe(), apitypes.DoneHere(cmp.Or(s.welcome(ctx, m, r.card, listing, teams), s.Teams.PassOn(ctx, teams...)))
}

func (r row) describe() schema.NewMember {
	return schema.NewMember{Name: r.name, Teams: r.teams, Person: apitypes.ID(r.card.Person)}
}

func (s *Service) suspensionsOf(listings []*memberlist.Entry) (sum uint64) {
	for _, e := range listings {
		sum += s.Suspensions(e.Person)
	}
	return sum
}

// invite opens some invitations, and returns their links.
func (s *Service) invite(lasts schema.Duration, offers ...invitations.Invitation) (links []string, _ error) {
	made, err := s.Invitations.IssueAll(lasts, offers)
	for _, one := range made {
		links = append(links, cmp.Or(one.PhoneLink, one.Link))
	}
	return links, err
}

// listingFor returns the listing that makes a person a member under a name. Only again lifts a suspension,
// so that neither an old file nor an old invitation undoes one.
func (s *Service) listingFor(ctx context.Context, m Membership, card identity.Card, name string, again bool, spends uint64) (*memberlist.Entry, error) {
	if err := s.Reach.CheckMayRead(card); err != nil {
		return nil, err
	}
	var list memberlist.ID
	s.Mesh.MemberList(func(l *memberlist.List) { list = l.ID() })
	number := s.Suspensions(card.Person)
	if number > 0 && !again {
		if _, err := s.Lifts(ctx, card.Person); err != nil {
			return nil, err
		}
	}
	return s.signListing(m, name, memberlist.Statement{Under: list, Person: card.Person, Number: number, Invitation: spends})
}

func (s *Service) list(ctx context.Context, m Membership, card identity.Card, name string, again bool, spends uint64) (*memberlist.Entry, error) {
	listing, err := s.listingFor(ctx, m, card, name, again, spends)
	if err == nil {
		err = explain(s.Mesh.PutMembers(ctx, listing))
	}
	return listing, err
}

// welcome tells a person of their listing, and puts them in some teams.
func (s *Service) welcome(ctx context.Context, m Membership, card identity.Card, listing *memberlist.Entry, teams []authority.SpaceID) error {
	m.Listing = listing.Bytes()
	err := s.Mesh.NotifyPerson(card, WelcomeKind, codec.Marshal(m))
	for _, team := range teams {
		err = cmp.Or(err, s.Teams.Enter(ctx, team, card, nil))
	}
	return err
}

// Enlist lists someone who has accepted an invitation, and returns what to tell them. It may be repeated.
func (s *Service) Enlist(ctx context.Context, i invitations.Invitation, card identity.Card) ([]byte, error) {
	ctx, cancel := s.Life.Bound(ctx, 3*syncWait)
	defer cancel()
	m, err := s.asKeeper(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.checkUnspent(ctx, m, i, card.Person); err != nil {
		return nil, err
	}
	listing, err := s.listingOf(ctx, card.Person)
	if err == nil && (listing == nil || listing.Number < s.Suspensions(card.Person)) {
		if i.State == schema.InvitationAdmitted {
			return nil, errNoKeeper() // They have been taken off since.
		}
		listing, err = s.list(ctx, m, card, i.Name, false, i.Mark())
	}
	if err != nil {
		return nil, err
	}
	for _, team := range i.Teams {
		err := s.Teams.Enter(ctx, team, card, &authority.Offer{Seen: i.Seen})
		if apitypes.Failed(err) && !invitations.IsFinal(err) { // They are a member even if the team is no longer this person's to give.
			return nil, err
		}
	}
	m.Listing = listing.Bytes()
	return codec.Marshal(m), nil
}

// checkUnspent refuses an invitation that the list shows to be used, which this device may have forgotten in a restore.
// It also refuses one that a member of its name may have kept as a spare, if they have been suspended or taken out of one of its teams since.
func (s *Service) checkUnspent(ctx context.Context, m Membership, i invitations.Invitation, person identity.PersonID) error {
	namesakes, err := s.namesakes(ctx, m, i.Name)
	if err != nil || i.State == schema.InvitationAdmitted {
		return err
	}
	spent := s.suspensionsOf(namesakes) > i.Suspensions
	for _, e := range slices.DeleteFunc(namesakes, func(e *memberlist.Entry) bool { return e.Person == person }) {
		spent = spent || e.Invitation == i.Mark()
		for _, team := range i.Teams {
			out, err := s.Teams.WasTakenOut(team, e.Person, authority.Offer{Seen: i.Seen})
			if err != nil {
				return err
			}
			spent = spent || out
		}
	}
	if spent {
		return schema.Errorf(schema.CodeForbidden, "the invitation has been used, or a member of its name has been put out since")
	}
	return nil
}

// Welcomed joins the list of a keeper whose invitation this person has accepted, and returns its name.
func (s *Service) Welcomed(welcome []byte) (string, error) {
	m, _, err := parseMembership(welcome, s.Device.Person())
	if err = cmp.Or(err, s.checkMayJoin()); err != nil {
		return "", schema.Errorf(schema.CodeInvalid, "the keeper's answer is of no use: %v", err)
	} else if old := s.Membership.Get(); old != nil && !slices.Equal(old.First, m.First) { // A link must not take someone off their own list.
		return "", schema.Errorf(schema.CodeInvalid, "you are on the list of %q already", old.Name)
	}
	return m.Name, s.join(m)
}

// Lifts returns the number that a new grant to a person needs, to stand in spite of their suspensions. It refuses someone who is suspended now.
func (s *Service) Lifts(ctx context.Context, person identity.PersonID) (uint64, error) {
	number := s.Suspensions(person)
	if number == 0 {
		return 0, nil
	}
	listing, err := s.listingOf(ctx, person)
	if err == nil && (listing == nil || listing.Number != number) {
		err = schema.Errorf(schema.CodeForbidden, "the keepers have suspended %s", s.describe(ctx, person)).
			WithHint("a keeper can list them again with `harborline members add --again`")
	}
	return number, err
}

// IsListedAgain reports whether a person has a listing that has seen their last suspension. In doubt they have none.
func (s *Service) IsListedAgain(ctx context.Context, person identity.PersonID) (is bool) {
	if s.Self.Role == mesh.RoleCommunity {
		s.Mesh.MemberList(func(l *memberlist.List) { is = l.IsMember(person) })
		return is
	} else if s.Membership.Get() == nil {
		listed, err := s.isListedInBorrowed(ctx, person)
		return listed || err != nil // A guest is shown no listings, and so leaves the matter to the members' devices.
	}
	_, err := s.Lifts(ctx, person)
	return err == nil
}

func (s *Service) isListedInBorrowed(ctx context.Context, person identity.PersonID) (is bool, _ error) {
	if s.Secrecy(person) != NoSource {
		return false, errSource()
	}
	found, err := s.Mesh.FindMembers(ctx, memberlist.Search{Person: person})
	s.Mesh.SuspensionList(func(l *memberlist.List) {
		is = slices.ContainsFunc(found, func(e *memberlist.Entry) bool { return e.Person == person && l.IsCurrent(e) })
	})
	return is, err
}
