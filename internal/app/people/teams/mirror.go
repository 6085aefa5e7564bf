package teams

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/access"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/schema"
)

// What a lead's device owes follows from the records of the two spaces, so nothing else is stored.
// A grant is revoked only for a place that is known to have ended, which an old copy cannot get wrong.
// One is made only by a device that has caught up with both.

// mirror is a team, and a space that has let it in.
type mirror struct{ team, space authority.SpaceID }

// whose picks the grants to end.
type whose bool

const (
	// leavers have no place left. Someone whose place has only changed gets the new grant first, so that their work counts all along.
	leavers whose = false
	all     whose = true
)

// ended returns the places of some people that have ended, and that still have a live grant in the space.
func (s *Service) ended(m mirror, wanted func(identity.PersonID) bool) map[[32]byte]bool {
	places := map[[32]byte]bool{}
	_ = s.Node.Graph(m.space, func(g *authority.Graph) { // An unknown space has none.
		for _, grant := range g.TeamGrants(m.team.Team()) {
			if wanted(grant.To.Person) {
				places[g.Record(grant.ID).Nonce()] = true
			}
		}
	})
	if !s.Catalog.Deleted(catalog.RootOf(m.team)) && s.Node.Graph(m.team, func(g *authority.Graph) {
		maps.DeleteFunc(places, func(place [32]byte, _ bool) bool { return !g.PlaceHasEnded(place) })
	}) != nil {
		return nil
	}
	return places
}

// endPlaces revokes the grants that stand for places that have ended, as far as this person may.
func (s *Service) endPlaces(m mirror, of whose) error {
	stays := map[identity.PersonID]bool{}
	for _, place := range s.places(m.team) {
		stays[place.Person] = of == leavers
	}
	ended := s.ended(m, func(p identity.PersonID) bool { return !stays[p] })
	if len(ended) == 0 {
		return nil
	}
	return s.endGrants(m.space, m.team.Team(), func(place [32]byte) bool { return ended[place] })
}

func (s *Service) endGrants(space authority.SpaceID, team authority.TeamID, ended func(place [32]byte) bool) error {
	for more := true; more && s.Catalog.Membership(space) == authority.Member; {
		if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
			cut, err := g.EndPlace(s.Device, team, ended)
			if more = cut != nil && !g.Has(cut.ID()); !more {
				return nil, err
			} else if effect, err := g.Preview([]*authority.Record{cut}); err != nil || effect.Grants == 0 { // It is fenced, and so would the next be.
				more = false
				return nil, err
			}
			return records.One(cut, nil)
		}); err != nil {
			return err
		}
	}
	return nil
}

var errNotMissing = errors.New("the place needs no grant any more")

// addPlaces lets in those of the team whom the space lacks, or only one of them.
func (s *Service) addPlaces(ctx context.Context, m mirror, only *identity.PersonID) error {
	if !s.leads(m.team) {
		return nil
	} else if err := s.adding.Lock(ctx, m.space); err != nil {
		return err
	}
	defer s.adding.Unlock(m.space)
	places := slices.DeleteFunc(s.places(m.team), func(p authority.Place) bool {
		return only != nil && p.Person != *only || p.Lifts < s.Suspensions(p.Person)
	})
	missing, err := catalog.InGraph(s.Node, m.space, func(g *authority.Graph) ([]authority.Terms, error) {
		return g.MissingPlaces(s.Device.Person(), m.team.Team(), places), nil
	})
	if err != nil || len(missing) == 0 {
		return err
	} else if err := cmp.Or(s.Access.AwaitCaughtUp(m.team), s.Access.AwaitCaughtUp(m.space), s.checkOwners(ctx, m.team)); err != nil {
		return err
	}
	failures := make([]error, len(missing))
	await.Range(len(missing), atOnce, func(i int) {
		if err := s.addPlace(ctx, m, missing[i]); !errors.Is(err, errNotMissing) {
			failures[i] = err
		}
	})
	return cmp.Or(failures...)
}

// renewPlaces is addPlaces, and then ends the old grants of those whose place has changed. That waits for a lead's device
// that has caught up, since a person's work would not count across a gap between the two.
func (s *Service) renewPlaces(ctx context.Context, m mirror, only *identity.PersonID) error {
	err := s.addPlaces(ctx, m, only)
	if err != nil && apitypes.Error(err).Code == schema.CodeUnavailable || !s.leads(m.team) && s.isLed(m) {
		return err
	}
	return cmp.Or(err, s.endPlaces(m, all))
}

// isLed reports whether one of a team's present leads is a lead in the space.
func (s *Service) isLed(m mirror) bool {
	places := s.places(m.team)
	return slices.ContainsFunc(s.grantsOf(m.team.Team(), m.space), func(grant authority.Grant) bool {
		return grant.CanShare && slices.ContainsFunc(places, func(p authority.Place) bool { return p.Lead && p.Person == grant.To.Person })
	})
}

// checkOwners refuses a team with a suspended owner, who could still put anyone in it.
func (s *Service) checkOwners(ctx context.Context, team authority.SpaceID) error {
	for _, owner := range s.places(team) {
		if owner.ID != owner.Person {
			continue
		} else if _, err := s.Access.Lifts(ctx, owner.Person); schema.CodeOf(err) == schema.CodeForbidden {
			return schema.Errorf(schema.CodeForbidden, "an owner of the team is suspended, so nobody new is let into its spaces").WithHint("replace them with `harborline owner`")
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) addPlace(ctx context.Context, m mirror, terms authority.Terms) error {
	card, err := catalog.InGraph(s.Node, m.team, func(g *authority.Graph) (identity.Card, error) {
		if g.PlaceHasEnded(terms.Nonce) {
			return identity.Card{}, errNotMissing
		}
		return identity.Card{Person: terms.To.Person, Devices: g.Devices(terms.To.Person)}, nil
	})
	if err != nil {
		return err
	}
	place := []authority.Place{{ID: terms.Nonce, Person: terms.To.Person, Lead: terms.CanShare, Lifts: terms.Lifts}}
	return s.Access.Give(ctx, access.Pass{Space: m.space, Terms: terms, Card: card, Check: func(g *authority.Graph) error {
		if !slices.Contains(g.MissingPlaces(s.Device.Person(), terms.Team, place), terms) {
			return errNotMissing
		}
		return nil
	}})
}

// PassOn lets the people of some teams into those teams' spaces now. Any error is of [schema.CodeTimeout].
func (s *Service) PassOn(ctx context.Context, teams ...authority.SpaceID) (err error) {
	for _, team := range teams {
		for _, space := range s.spacesOf(team) {
			err = cmp.Or(err, s.addPlaces(ctx, mirror{team, space}, nil))
		}
	}
	return apitypes.DoneHere(err)
}

// Run keeps the spaces in step with their teams, after each change to either. It returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	additions := upkeep.NewQueue() // Taking away never waits for those.
	s.Life.Go(func(ctx context.Context) {
		s.follow(ctx, additions, addPause, func(authority.SpaceID) {}, func(m mirror) {
			s.Life.LogFailure("noting a team's space", s.noteWhereabouts(m.space))
			err := s.renewPlaces(ctx, m, nil)
			if err != nil && ctx.Err() == nil && s.Access.IsCaughtUp(m.space) && apitypes.Error(err).Code == schema.CodeUnavailable { // No event tells when that is over.
				time.AfterFunc(retryPause, func() { additions.Mark(m.space) })
			}
			if ctx.Err() == nil && apitypes.Failed(err) {
				s.Life.LogFailure("letting a team in", err)
			}
		})
	})
	s.Due.MarkAll()
	changed := func(space authority.SpaceID) {
		s.Life.LogFailure("noting a team's space", s.noteWhereabouts(space))
		s.heedLeavers(space)
	}
	s.follow(ctx, s.Due, endPause, changed, func(m mirror) {
		s.Life.LogFailure("taking a team's leavers out", s.endPlaces(m, leavers))
		s.Life.LogFailure("telling of a team's leavers", s.tellOfLeavers(m))
		additions.Mark(m.space)
	})
}

// follow calls changed for each space that has been marked, and tend for each mirror that has one, after a random part of a pause.
func (s *Service) follow(ctx context.Context, due *upkeep.Queue, pause time.Duration, changed func(authority.SpaceID), tend func(mirror)) {
	letIn := map[authority.SpaceID][]authority.TeamID{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-due.Due():
		}
		marked := due.Take(s.Node.Spaces)
		for _, space := range marked {
			changed(space)
			if letIn[space] = s.teamsIn(space); len(letIn[space]) == 0 {
				delete(letIn, space)
			}
		}
		mirrors := s.mirrors(letIn, marked)
		if len(mirrors) > 0 && await.Sleep(ctx, pause/3+rand.N(2*pause/3)) != nil {
			return
		}
		for _, m := range mirrors {
			tend(m)
		}
	}
}

// mirrors leaves out the teams that this device is not in.
func (s *Service) mirrors(letIn map[authority.SpaceID][]authority.TeamID, marked []authority.SpaceID) (mirrors []mirror) {
	if len(letIn) == 0 {
		return nil
	}
	held := map[authority.TeamID]authority.SpaceID{}
	for _, space := range s.Node.Spaces() {
		held[space.Team()] = space
	}
	for space, teams := range letIn {
		for _, id := range teams {
			if team, ok := held[id]; ok && (slices.Contains(marked, team) || slices.Contains(marked, space)) && !s.Catalog.Deleted(catalog.RootOf(space)) {
				mirrors = append(mirrors, mirror{team, space})
			}
		}
	}
	return mirrors
}
