package members

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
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
		r.card, err = s.Reach.FreshCard(ctx, req.Who)
	}
	if err != nil {
		return schema.NewMember{}, err
	}
	teams, err := input.ResolveAll(req.Teams, s.Teams.Led)
	if err != nil {
		return schema.NewMember{}, err
	} else if req.Who == "" {
		links, err := s.invite([]row{r}, func(row) []authority.SpaceID { return teams }, req.Expires)
		out := r.describe()
		out.Link = cmp.Or(links...)
		return out, err
	}
	listing, err := s.list(ctx, m, r.card, r.name, req.Again)
	if err != nil {
		return schema.NewMember{}, err
	}
	return r.describe(), apitypes.DoneHere(cmp.Or(s.welcome(ctx, m, r.card, listing, teams), s.Teams.PassOn(ctx, teams...)))
}

func (r row) describe() schema.NewMember {
	return schema.NewMember{Name: r.name, Teams: r.teams, Person: apitypes.ID(r.card.Person)}
}

// invite makes an invitation for each of some rows, and returns their links.
func (s *Service) invite(rows []row, teamsOf func(row) []authority.SpaceID, lasts schema.Duration) (links []string, _ error) {
	var offers []invitations.Invitation
	for _, r := range rows {
		offers = append(offers, invitations.Invitation{Member: true, Name: r.name, Teams: teamsOf(r)})
	}
	made, err := s.Invitations.IssueAll(lasts, offers)
	for _, one := range made {
		links = append(links, cmp.Or(one.PhoneLink, one.Link))
	}
	return links, err
}

// listingFor returns the listing that makes a person a member under a name. Only again lifts a suspension,
// so that neither an old file nor an old invitation undoes one.
func (s *Service) listingFor(ctx context.Context, m Membership, card identity.Card, name string, again bool) (*memberlist.Entry, error) {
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
	return s.signListing(m, list, card.Person, name, number)
}

func (s *Service) list(ctx context.Context, m Membership, card identity.Card, name string, again bool) (*memberlist.Entry, error) {
	listing, err := s.listingFor(ctx, m, card, name, again)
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
	listing, err := s.listingOf(ctx, card.Person)
	if err == nil && (listing == nil || listing.Number < s.Suspensions(card.Person)) {
		if i.State == schema.InvitationAdmitted {
			return nil, errNoKeeper() // They have been taken off since.
		}
		listing, err = s.list(ctx, m, card, i.Name, false)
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

// Import lists or invites everyone in a file. Once it has begun, it reports on each row, since the links are given only once.
func (s *Service) Import(ctx context.Context, req schema.ImportMembersRequest) (out schema.ImportedMembers, _ error) {
	t, err := readTable(req.File)
	if err != nil {
		return out, err
	}
	m, err := s.asKeeper(ctx)
	if err == nil {
		_, err = s.Invitations.NewTicket(req.Expires)
	}
	if err != nil {
		return out, err
	}
	teams := map[string]authority.SpaceID{}
	for _, r := range t.rows {
		if out.Members = append(out.Members, r.describe()); len(r.card.Devices) == 0 {
			out.Invited++
		}
		for _, name := range r.teams {
			if _, seen := teams[name]; seen {
				continue
			} else if teams[name], err = s.Teams.LedOrFree(name); err != nil {
				return out, err
			} else if teams[name] == (authority.SpaceID{}) {
				out.NewTeams = append(out.NewTeams, name)
			}
		}
	}
	if req.DryRun {
		return out, nil
	}
	for _, name := range out.NewTeams {
		if teams[name], err = s.Teams.Found(ctx, name); apitypes.Failed(err) {
			return out, err
		}
	}
	if err := s.importRows(ctx, m, t.rows, teams, req.Expires, out.Members); err != nil {
		return out, err
	} else if out.Invited > 0 {
		out.File = t.withLinks(out.Members)
	}
	return out, nil
}

// importRows fails only before it has made any invitation. The leads' devices take the newcomers into the teams' spaces afterwards.
func (s *Service) importRows(ctx context.Context, m Membership, rows []row, teams map[string]authority.SpaceID, lasts schema.Duration, out []schema.NewMember) error {
	listings := make([]*memberlist.Entry, len(rows))
	note := func(i int, err error) {
		if apitypes.Failed(err) {
			out[i].Problem = apitypes.Error(err).Message
		}
	}
	listed, err := s.all(ctx, memberlist.Search{})
	if err != nil {
		return err
	}
	before := map[identity.PersonID]*memberlist.Entry{}
	for _, e := range listed {
		before[e.Person] = e
	}
	var fresh []*memberlist.Entry
	for i, r := range rows {
		if old := before[r.card.Person]; old != nil && old.Number == s.Suspensions(old.Person) && nameIn(m, old) == r.name {
			listings[i] = old
		} else if len(r.card.Devices) > 0 {
			if listings[i], err = s.listingFor(ctx, m, r.card, r.name, false); err == nil {
				fresh = append(fresh, listings[i])
			}
			note(i, err)
		}
	}
	if err := s.Mesh.PutMembers(ctx, fresh...); err != nil {
		return explain(err)
	}
	teamsOf := func(r row) (joins []authority.SpaceID) {
		for _, name := range r.teams {
			joins = append(joins, teams[name])
		}
		return joins
	}
	await.Range(len(rows), atOnce, func(i int) {
		if listings[i] != nil {
			card, _ := s.Reach.RefreshCard(ctx, rows[i].card)
			note(i, s.welcome(ctx, m, card, listings[i], teamsOf(rows[i])))
		}
	})
	hasCard := func(r row) bool { return len(r.card.Devices) > 0 }
	links, err := s.invite(slices.DeleteFunc(slices.Clone(rows), hasCard), teamsOf, lasts)
	for i, r := range rows {
		if hasCard(r) {
			continue
		} else if note(i, err); err == nil {
			out[i].Link, links = links[0], links[1:]
		}
	}
	return nil
}
