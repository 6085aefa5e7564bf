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

// noteWhereabouts brings this person's word about a space up to date, in each team that they lead and that it has ever let in.
func (s *Service) noteWhereabouts(space authority.SpaceID) error {
	in := map[authority.TeamID]bool{}
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone has no teams.
		for team := range g.TeamScopes() {
			if team != space.Team() {
				in[team] = g.Leads(s.Device.Person(), team)
			}
		}
	})
	for id, in := range in {
		team, held := s.spaceOf(id)
		if !held || !s.leads(team) || s.Catalog.Deleted(catalog.RootOf(team)) {
			continue
		}
		said, err := s.Catalog.TeamSpaces(team)
		if in = in && !s.Catalog.Deleted(catalog.RootOf(space)); err == nil && in != slices.Contains(said[space.Team()], s.Device.Person()) {
			err = s.Catalog.WriteNote(catalog.RootOf(team), note.TeamSpace{Mark: space.Team(), In: in})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsInOtherSpaces reports whether a lead has a team in a space that this device does not have.
func (s *Service) IsInOtherSpaces(team authority.SpaceID) bool {
	said, err := s.Catalog.TeamSpaces(team)
	for _, space := range s.Node.Spaces() {
		if s.Catalog.Membership(space) == authority.Member || s.Catalog.Deleted(catalog.RootOf(space)) {
			delete(said, space.Team())
		}
	}
	return len(said) > 0 || vault.Unknown(err)
}
