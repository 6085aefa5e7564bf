package teams

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/people/access"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// toGrant reads a card, or a team that this person is in. It returns that one's space too.
func (s *Service) toGrant(ctx context.Context, text string) (card, authority.SpaceID, error) {
	if codec.Mentions(cardPrefix, text) {
		c, err := parseCard(text)
		if err == nil && time.Now().Unix() > c.Expires {
			err = schema.Errorf(schema.CodeInvalid, "the team's card is over a week old, and its leads may have changed").WithHint("ask a lead for a new one")
		} else if err == nil {
			c, err = s.withLeadsLeft(ctx, c)
		}
		return c, authority.SpaceID{}, err
	}
	team, err := s.resolve(text)
	if err == nil {
		err = s.Access.AwaitCaughtUp(team)
	}
	if err != nil {
		return card{}, team, err
	}
	return s.cardOf(team), team, nil
}

// administered reads a scope that a team may be let into.
func (s *Service) administered(req schema.TeamGrantRequest) (vault.Scope, error) {
	scope, err := s.Names.Scope(req.Scope)
	if err = cmp.Or(input.CheckWaiting(req.Waiting), err); err != nil {
		return scope, err
	}
	return scope, cmp.Or(s.Names.Require(scope, authority.Admin), s.Catalog.CheckNotGuestGroup(scope, "a team"))
}

// sealed sets the digest of what a user was shown, and fails if they were shown something else.
func sealed(out schema.TeamChange, team authority.TeamID, req schema.TeamGrantRequest) (schema.TeamChange, error) {
	shown := []string{team.String()}
	for _, person := range out.People {
		shown = append(shown, person.Person)
	}
	slices.Sort(shown)
	if out.Digest = codec.FormatID(sha256.Sum256(codec.Marshal(shown))); req.Expect != "" && req.Expect != out.Digest {
		return out, schema.Errorf(schema.CodeConflict, "nothing was changed: the team has changed since you were shown it").WithHint("look at it again")
	}
	return out, nil
}

// Grant lets a team into a scope. Asking again reaches any leads whom an earlier try missed.
func (s *Service) Grant(ctx context.Context, req schema.TeamGrantRequest) (out schema.TeamChange, _ error) {
	scope, err := s.administered(req)
	if err != nil {
		return out, err
	}
	level, err := input.ParseLevel(req.Level)
	if err != nil || level < authority.Read || level > authority.Write {
		return out, schema.Errorf(schema.CodeInvalid, "a team is given read, comment or write")
	}
	c, team, err := s.toGrant(ctx, req.Team)
	if err == nil {
		err = s.checkGrant(c, scope, level)
	}
	if err != nil {
		return out, err
	}
	var places []authority.Place
	for _, l := range c.Leads {
		places = append(places, authority.Place{Person: l.Card.Person, Lead: true})
	}
	out.Name, out.People = c.Name, describePlaces(places, s.Names.In(team))
	out.KeptOut = describePlaces(s.keptOut(append(s.places(team), places...), scope, level), s.Names.In(scope.Space))
	_ = s.Node.Graph(team, func(g *authority.Graph) { out.Own = g.At(0).Chain().Person() == s.Device.Person() }) // A card has no space.
	if out, err = sealed(out, c.Team, req); err != nil || req.DryRun {
		return out, err
	}
	if err := s.Catalog.WriteNote(scope, note.Team{ID: c.Team, Name: c.Name, Hosts: c.Hosts}); err != nil {
		return out, err
	}
	if err = s.grantLeads(ctx, c, scope, level); apitypes.Failed(err) {
		return out, err
	}
	return out, cmp.Or(err, apitypes.DoneHere(s.addPlaces(ctx, mirror{team, scope.Space}, nil)))
}

// keptOut returns those of some places that a scope would not take, since their people were put out of it by name.
func (s *Service) keptOut(places []authority.Place, scope vault.Scope, level authority.Level) (out []authority.Place) {
	_ = s.Node.Graph(scope.Space, func(g *authority.Graph) { // It has just been found.
		out = slices.DeleteFunc(places, func(p authority.Place) bool {
			return !g.IsPutOut(authority.Terms{To: authority.Audience{Person: p.Person}, Scope: scope.ID, Level: level, CanShare: p.Lead})
		})
	})
	slices.SortFunc(out, func(a, b authority.Place) int { return codec.CompareIDs(a.Person, b.Person) })
	return out
}

func (s *Service) checkGrant(c card, scope vault.Scope, level authority.Level) error {
	switch {
	case c.Team == scope.Space.Team():
		return schema.Errorf(schema.CodeInvalid, "that is the team's own space").WithHint("open a group of it to the team with `harborline grant --group`")
	case len(c.Leads) == 0:
		return schema.Errorf(schema.CodeInvalid, "the team has no lead")
	case slices.ContainsFunc(s.grantsOf(c.Team, scope.Space), func(grant authority.Grant) bool { return grant.Scope == scope.ID && grant.Level != level }):
		return schema.Errorf(schema.CodeExists, "the team has another level on %s", s.Catalog.ScopePath(scope)).WithHint("take it out first, with `harborline team revoke`")
	}
	return s.Access.Reach.CheckMayEnter(scope.Space, identity.PersonID{})
}

// grantLeads fails only if no lead has a grant. One who has lets in the others.
func (s *Service) grantLeads(ctx context.Context, c card, scope vault.Scope, level authority.Level) error {
	var failure error
	led, barred := false, false
	for _, l := range c.Leads {
		if slices.ContainsFunc(s.grantsOf(c.Team, scope.Space), func(grant authority.Grant) bool {
			return grant.Scope == scope.ID && grant.CanShare && grant.To.Person == l.Card.Person
		}) {
			led = true
			continue
		}
		lifts, err := s.Access.LiftsIn(ctx, scope.Space, l.Card.Person, true)
		if err == nil && len(s.keptOut([]authority.Place{{Person: l.Card.Person, Lead: true}}, scope, level)) > 0 {
			barred = true
			continue
		} else if err == nil {
			err = s.Access.Give(ctx, access.Pass{
				Space: scope.Space, Card: l.Card, Terms: authority.Terms{Scope: scope.ID, Level: level, CanShare: true, Team: c.Team, Nonce: l.Place, Lifts: lifts},
			})
		}
		led, failure = led || !apitypes.Failed(err), cmp.Or(failure, err)
	}
	if led {
		return apitypes.DoneHere(failure)
	} else if failure == nil && barred {
		return schema.Errorf(schema.CodeForbidden, "nothing was done: each of the team's leads was removed there, or given less than a lead has").
			WithHint("if one of them is to come back, first give them that level with `harborline grant --can-share`")
	}
	return failure
}

// toRevoke reads a card, or the name or ID by which a space knows a team.
func (s *Service) toRevoke(space authority.SpaceID, text string) (authority.TeamID, error) {
	if codec.Mentions(cardPrefix, text) {
		c, err := parseCard(text)
		return c.Team, err
	}
	names, teams := s.Catalog.TeamNames(space), s.teamsIn(space)
	found := input.WithPrefix(teams, text)
	for _, team := range teams {
		if own, held := s.spaceOf(team); names[team.String()] == input.NormalName(text) || held && s.name(own) == input.NormalName(text) { // It may have been renamed.
			found = append(found, team)
		}
	}
	switch found = codec.SortIDs(found); len(found) {
	case 0:
		return authority.TeamID{}, schema.Errorf(schema.CodeNotFound, "no team %q has access there", input.Clip(text)).WithHint("`harborline who` names the teams")
	case 1:
		return found[0], nil
	}
	return authority.TeamID{}, input.Ambiguous("teams", text, found)
}

// Revoke takes a team out of a scope and the groups below, with all whom its leads let in.
func (s *Service) Revoke(ctx context.Context, req schema.TeamGrantRequest) (out schema.TeamChange, _ error) {
	scope, err := s.administered(req)
	if err != nil {
		return out, err
	}
	team, err := s.toRevoke(scope.Space, req.Team)
	if err != nil {
		return out, err
	}
	names := s.Names.In(scope.Space)
	var cuts []*authority.Record
	err = s.Ledger.Change(scope.Space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		if cuts, err = g.RemoveTeam(s.Device, team, scope.ID); err != nil {
			return nil, err
		}
		effect, err := g.Preview(cuts)
		if err != nil {
			return nil, err
		}
		var places []authority.Place
		for _, person := range effect.Lost {
			places = append(places, authority.Place{Person: person})
		}
		if out, err = sealed(schema.TeamChange{Name: names.Of(team.String()), People: describePlaces(places, names)}, team, req); err != nil || req.DryRun {
			return nil, err
		}
		return cuts, nil
	})
	if apitypes.Failed(err) || req.DryRun {
		return out, err
	}
	_, unconfirmed := s.Ledger.ConfirmRecords(ctx, scope, req.Waiting, cuts...)
	return out, cmp.Or(err, unconfirmed)
}
