package teams

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// A lead need not be in all of a team's spaces: they may have declined one, or been removed from it.
// So each lead says in the team's own space which they are in, and whoever takes a person out can tell that it is not finished.

// noteWhereabouts brings this person's word about a space up to date, in each team of theirs that it has ever let in.
// Someone who is no lead speaks only to take back the word of a lead who has left, once the team has lost the space.
func (s *Service) noteWhereabouts(space authority.SpaceID) error {
	type standing struct{ leads, lost bool }
	me, deleted, standings := s.Device.Person(), s.Catalog.Deleted(catalog.RootOf(space)), map[authority.TeamID]standing{}
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone has no teams.
		for team := range g.TeamScopes() {
			if team != space.Team() {
				standings[team] = standing{g.Leads(me, team) && !deleted, g.LostWithTeam(me, team) || deleted}
			}
		}
	})
	for id, here := range standings {
		team, held := s.spaceOf(id)
		if !held || !here.lost && !s.leads(team) || !s.Has(team, me) {
			continue
		}
		said, err := s.Catalog.TeamSpaces(team)
		leads, isIn := said[space.Team()]
		if err == nil && (s.leads(team) && here.leads != slices.Contains(leads, me) || here.lost && isIn && len(leads) == 0) {
			err = s.Catalog.WriteNote(catalog.RootOf(team), note.TeamSpace{Mark: space.Team(), In: here.leads})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsInOtherSpaces reports whether a team is in a space that this device does not have.
func (s *Service) IsInOtherSpaces(team authority.SpaceID) bool {
	said, err := s.Catalog.TeamSpaces(team)
	for _, space := range s.Node.Spaces() {
		if s.Catalog.Membership(space) == authority.Member || s.Catalog.Deleted(catalog.RootOf(space)) {
			delete(said, space.Team())
		}
	}
	return len(said) > 0 || vault.Unknown(err)
}
