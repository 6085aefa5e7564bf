package teams

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// If none of a team's present leads is a lead in a space, as when trustees have replaced the only one, nobody in the team can take its leavers out there.
// So the team's people say in the space who has left. An admin's device checks that with the team's hosts, and ends those grants.

// placesIn returns the places that a team's live grants in a space stand for, by scope.
func (s *Service) placesIn(space authority.SpaceID, team authority.TeamID) map[vault.Scope][][32]byte {
	places := map[vault.Scope][][32]byte{}
	_ = s.Node.Graph(space, func(g *authority.Graph) { // An unknown space has none.
		for _, grant := range g.TeamGrants(team) {
			scope := vault.Scope{Space: space, ID: grant.Scope}
			places[scope] = append(places[scope], g.Record(grant.ID).Nonce())
		}
	})
	return places
}

// tellOfLeavers writes nothing if the space has been told of them all.
func (s *Service) tellOfLeavers(m mirror) error {
	if s.isLed(m) {
		return nil
	}
	ended := s.ended(m, func(identity.PersonID) bool { return true })
	for scope, places := range s.placesIn(m.space, m.team.Team()) {
		places = codec.SortIDs(slices.DeleteFunc(places, func(place [32]byte) bool { return !ended[place] }))
		places = places[:min(len(places), maxLeaversNoted)] // The rest follow once an admin has ended these.
		said := s.Catalog.TeamLeavers(scope, m.team.Team())
		isNews := func(place [32]byte) bool { return !slices.Contains(said, place) }
		if level, _ := s.Catalog.LevelIn(scope); level < authority.Read || !slices.ContainsFunc(places, isNews) { // An unknown space gives no rights.
			continue
		}
		if err := s.Catalog.WriteNote(scope, note.TeamLeavers{ID: m.team.Team(), Places: places}); err != nil {
			return err
		}
	}
	return nil
}

// heedLeavers is an admin's part.
func (s *Service) heedLeavers(space authority.SpaceID) {
	for _, team := range s.teamsIn(space) {
		for scope, places := range s.placesIn(space, team) {
			if level, _ := s.Catalog.LevelIn(scope); level < authority.Admin { // An unknown space gives no rights.
				continue
			}
			said := s.Catalog.TeamLeavers(scope, team)
			if places = slices.DeleteFunc(places, func(place [32]byte) bool { return !slices.Contains(said, place) }); len(places) == 0 {
				continue
			} else if _, already := s.heeding.LoadOrStore(heeding{scope, team}, nil); already {
				continue
			}
			s.Life.Go(func(ctx context.Context) {
				ended, err := s.endedAmong(ctx, scope, team, places)
				if err == nil {
					err = s.endGrants(space, team, func(place [32]byte) bool { return slices.Contains(ended, place) })
				}
				pause := endPause // More may have been said meanwhile.
				if err != nil || len(ended) < len(places) {
					pause = heedPause
				}
				time.AfterFunc(pause, func() {
					s.heeding.Delete(heeding{scope, team})
					s.Due.Mark(space)
				})
			})
		}
	}
}

type heeding struct {
	scope vault.Scope
	team  authority.TeamID
}
