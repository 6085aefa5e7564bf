package members

import (
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Joined returns the list that this person has joined, or zero. It goes by the stored membership, which the mesh's copy follows later.
func (s *Service) Joined() memberlist.ID {
	if m := s.Membership.Get(); m != nil {
		if first, err := memberlist.ParseTrusted(m.First); err == nil { // Or else the peer would not have started.
			return first.ID()
		}
	}
	return memberlist.ID{}
}

// isOrdinary reports whether a space is known to be no source's.
func (s *Service) isOrdinary(space authority.SpaceID) bool {
	forSource, known := s.Catalog.ForSource(space)
	return known && !forSource && s.Self.IsEveryday()
}

// OwesFollowing reports whether a space is this member's own, and no owner has said whether it follows the list.
func (s *Service) OwesFollowing(space authority.SpaceID) (owes bool) {
	if s.Membership.Get() != nil {
		_ = s.Node.Graph(space, func(g *authority.Graph) { owes = !g.HasChosenList() && g.IsOwner(s.Device.ID()) }) // One that has not arrived is not.
	}
	return owes
}

// FollowByDefault has such a space follow it. It waits for a device that has caught up, since another owner may have said no.
func (s *Service) FollowByDefault(space authority.SpaceID) error {
	if !s.OwesFollowing(space) || !s.isOrdinary(space) || s.Catalog.Deleted(catalog.RootOf(space)) || !s.Access.IsCaughtUp(space) {
		return nil
	}
	list := s.Joined()
	return s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if g.HasChosenList() || list == (memberlist.ID{}) {
			return nil, nil
		}
		return records.One(g.Follow(s.Device, list))
	})
}

// Follow shows or changes whether a space follows the list.
func (s *Service) Follow(ctx context.Context, req schema.FollowListRequest) (out schema.FollowsList, _ error) {
	space, err := s.Names.Space(req.Space)
	if err == nil && req.Follow != nil {
		err = s.setFollowing(ctx, space, *req.Follow)
	}
	if apitypes.Failed(err) {
		return out, err
	}
	own := s.Joined()
	_ = s.Node.Graph(space, func(g *authority.Graph) { // It has just been found.
		out.List = apitypes.ID(g.Following())
		out.Own = out.List != "" && g.Following() == own
	})
	return out, err
}

func (s *Service) setFollowing(ctx context.Context, space authority.SpaceID, follow bool) error {
	var list memberlist.ID
	if !s.isOrdinary(space) {
		return schema.Errorf(schema.CodeForbidden, "a source's space never follows the list of members, which would tell its hosts whose it is")
	} else if follow {
		if _, err := s.membership(); err != nil {
			return err
		}
		list = s.Joined()
	}
	return s.Ledger.ChangeDurably(ctx, space, func(g *authority.Graph) ([]*authority.Record, error) { return records.One(g.Follow(s.Device, list)) })
}

// Covers reports whether the community peers' word on a suspension shows that a space has no grant left to the person.
func (s *Service) Covers(suspension schema.Suspension, space authority.SpaceID) (covered bool) {
	if suspension.State != schema.SuspensionDone || len(suspension.Left) > 0 {
		return false
	}
	list, directory := s.Joined(), s.Mesh.Directory()
	_ = s.Node.Graph(space, func(g *authority.Graph) { // A source's space is not here.
		covered = g.Following() == list && slices.ContainsFunc(directory, func(e mesh.Entry) bool { return g.IsHost(e.Key) && !e.Down })
	})
	return covered
}
