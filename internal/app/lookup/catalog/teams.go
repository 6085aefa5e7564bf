package catalog

import (
	"cmp"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// TeamNote returns the latest that an admin has written about a team in a scope.
func (c *Catalog) TeamNote(scope vault.Scope, team authority.TeamID) (found note.Team, ok bool, _ error) {
	topic := note.Team{ID: team}.Topic()
	stored, err := c.Vault.Labels(scope, topic)
	notes := decoded[note.Team](stored, topic)
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) { // One that has not arrived has no notes.
		if i := slices.IndexFunc(notes, func(n Authored[note.Team]) bool { return g.HadLevel(n.Author, scope.ID, authority.Admin, n.Heads) }); i >= 0 {
			found, ok = notes[i].Note, true
		}
	})
	return found, ok, err
}

// IsTeam reports whether a space was made as a team. It fails if that cannot be read for now.
func (c *Catalog) IsTeam(space authority.SpaceID) (bool, error) {
	if level, err := c.LevelIn(RootOf(space)); err != nil || level < authority.Read { // Someone who is only in a group of it is not in the team.
		return false, err
	}
	_, is, err := c.TeamNote(RootOf(space), space.Team())
	if is || !vault.Unknown(err) {
		return is, nil
	}
	return false, err
}

// TeamNames returns the names of the teams that a space's grants are marked with, by their IDs.
func (c *Catalog) TeamNames(space authority.SpaceID) schema.Names {
	var marked map[authority.TeamID][]authority.ScopeID
	_ = c.Node.Graph(space, func(g *authority.Graph) { marked = g.TeamScopes() }) // One that has not arrived has none.
	names := schema.Names{}
	for team, scopes := range marked {
		if team == space.Team() {
			names[team.String()] = c.ScopeNames(space)[space.Root()]
			continue
		}
		for _, scope := range scopes {
			if found, ok, _ := c.TeamNote(vault.Scope{Space: space, ID: scope}, team); ok { // The ID does without.
				names[team.String()] = input.NameOrNothing(found.Name)
			}
		}
	}
	return names
}

// TeamSpaces returns the marks of the spaces that a team is in, each with those of its present leads whose latest word that is.
// A space has none of them if the last word of all is that of a lead who has left, since the team stays in it.
func (c *Catalog) TeamSpaces(team authority.SpaceID) (leads map[authority.TeamID][]identity.PersonID, failure error) {
	leads = map[authority.TeamID][]identity.PersonID{}
	for _, topic := range c.Vault.Topics(RootOf(team), note.TeamSpaceTopics) {
		stored, err := c.Vault.Labels(RootOf(team), topic)
		failure = cmp.Or(failure, err)
		notes, heard := decoded[note.TeamSpace](stored, topic), map[identity.PersonID]bool{}
		_ = c.Node.Graph(team, func(g *authority.Graph) { // One that has gone has no notes.
			for i, n := range notes {
				person, _ := g.PersonOf(n.Author)
				if i == 0 && n.Note.In {
					leads[n.Note.Mark] = nil
				}
				if !heard[person] && n.Note.In && g.Level(person, team.Root()) == authority.Admin {
					leads[n.Note.Mark] = append(leads[n.Note.Mark], person)
				}
				heard[person] = true
			}
		})
	}
	return leads, failure
}

// TeamLeavers returns the places in a team that anyone has said, in a scope, to have ended. That is only their word.
func (c *Catalog) TeamLeavers(scope vault.Scope, team authority.TeamID) (places [][32]byte) {
	topic := note.TeamLeavers{ID: team}.Topic()
	stored, _ := c.Vault.Labels(scope, topic) // One that becomes readable is news.
	for _, n := range decoded[note.TeamLeavers](stored, topic) {
		places = append(places, n.Note.Places...)
	}
	return places
}
