package teams

import (
	"context"
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Leavers returns those of some dead grants in a space that stand for a place in a team which has ended since.
// It fails if it cannot tell, since nothing in the space says so once a grant is dead.
func (s *Service) Leavers(ctx context.Context, space authority.SpaceID, grants []authority.Grant) (left []authority.RecordID, _ error) {
	byTeam := map[authority.TeamID][]authority.Grant{}
	for _, grant := range grants {
		if grant.Team != (authority.TeamID{}) && grant.Team != space.Team() {
			byTeam[grant.Team] = append(byTeam[grant.Team], grant)
		}
	}
	for team, grants := range byTeam {
		var places [][32]byte
		if err := s.Node.Graph(space, func(g *authority.Graph) {
			for _, grant := range grants {
				places = append(places, g.Record(grant.ID).Nonce())
			}
		}); err != nil {
			return nil, err
		}
		ended, err := s.endedAmong(ctx, vault.Scope{Space: space, ID: grants[0].Scope}, team, places)
		if err != nil {
			return nil, err
		}
		for i, grant := range grants {
			if slices.Contains(ended, places[i]) {
				left = append(left, grant.ID)
			}
		}
	}
	return left, nil
}

// endedAmong goes by the team's own space if this device is in it, and otherwise asks the hosts that it had when a scope let it in.
func (s *Service) endedAmong(ctx context.Context, in vault.Scope, id authority.TeamID, places [][32]byte) ([][32]byte, error) {
	if team, held := s.spaceOf(id); held && s.Catalog.Deleted(catalog.RootOf(team)) {
		return places, nil
	} else if held && s.Catalog.Membership(team) == authority.Member {
		if err := s.Access.AwaitCaughtUp(team); err != nil {
			return nil, err
		}
		return catalog.InGraph(s.Node, team, func(g *authority.Graph) ([][32]byte, error) {
			return slices.DeleteFunc(slices.Clone(places), func(place [32]byte) bool { return !g.PlaceHasEnded(place) }), nil
		})
	}
	noted, _, err := s.Catalog.TeamNote(in, id)
	if len(noted.Hosts) > 0 && len(noted.Hosts) <= maxCardHosts {
		if ended, err := s.askHosts(ctx, id, noted.Hosts, places); err == nil {
			return ended, nil
		}
	} else if vault.Unknown(err) {
		return nil, err
	}
	return nil, schema.Errorf(schema.CodeUnavailable, "nothing was granted: the hosts of the team %q have not said who is still in it", s.Names.In(in.Space).Of(id.String())).
		WithHint("try again later, or let the team in again with `harborline team grant` and a new card")
}

// spaceOf returns a team's own space, if this device has it.
func (s *Service) spaceOf(id authority.TeamID) (authority.SpaceID, bool) {
	for _, space := range s.Node.Spaces() {
		if space.Team() == id {
			return space, true
		}
	}
	return authority.SpaceID{}, false
}
