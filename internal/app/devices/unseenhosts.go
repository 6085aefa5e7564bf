package devices

import (
	"context"
	"slices"

	"harborline/internal/app/input"
	"harborline/internal/app/links"
	"harborline/internal/app/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// A space's first hosts rest on one device's signature, so they end with a retirement that has not seen them,
// and what only they had saved is disputed. Nothing tells them from a thief's.

// spacesToSign returns those in which a retirement is to be made final. A dry run asks about all.
func (s *Service) spacesToSign(ctx context.Context, req schema.RetireRequest, target identity.Chain) ([]authority.SpaceID, error) {
	spaces, err := input.ResolveAll(req.Reviewed, s.Names.Space)
	if req.DryRun {
		spaces = s.Node.Spaces()
	}
	if err != nil || req.EndUnseenHosts {
		return spaces, err
	}
	return spaces, s.checkNoUnseenHosts(ctx, target, spaces)
}

// checkNoUnseenHosts refuses a retirement while the device may have given hosts to a space that has none here.
func (s *Service) checkNoUnseenHosts(ctx context.Context, target identity.Chain, spaces []authority.SpaceID) error {
	if s.Mesh.Status().Peers == 0 && len(s.Home.Settings.Get().Peers) == 0 { // There is no network to have hosts in.
		return nil
	}
	hostless := func() []authority.SpaceID {
		return slices.DeleteFunc(slices.Clone(spaces), func(space authority.SpaceID) bool { return !s.mayBeFoundedBy(space, target) })
	}
	if len(hostless()) == 0 {
		return nil
	}
	online := s.hasOwnList(ctx)
	unsure := func() []authority.SpaceID {
		return slices.DeleteFunc(hostless(), func(space authority.SpaceID) bool { return online && !s.listsUnknownHosts(space) })
	}
	if online {
		s.Life.Poll(ctx, reviewWait, func() bool { return len(unsure()) == 0 })
	}
	if left := unsure(); len(left) > 0 {
		return schema.Errorf(schema.CodeUnavailable, "nothing was changed, because that device may have given %q hosts that this one has not heard from, and they would end with it",
			s.Catalog.ScopeNames(left[0])[left[0].Root()]).
			WithHint("connect this device and try again; or accept that with `harborline device retire --end-unseen-hosts`")
	}
	return nil
}

func (s *Service) mayBeFoundedBy(space authority.SpaceID, target identity.Chain) (may bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) { // No retirement is signed in one that has yet to come.
		may = len(g.Hosts()) == 0 && g.IsOwner(s.Device.ID()) && !g.Reviewed(target)
	})
	return may
}

// hasOwnList reports whether a home peer answers now, and has the same list of this person's spaces.
func (s *Service) hasOwnList(ctx context.Context) bool {
	ctx, cancel := s.Life.Bound(ctx, reviewWait)
	defer cancel()
	inStep := func() bool { return s.Self.Registered.Load() && s.Mesh.Published() }
	_, err := s.Mesh.LookupCard(ctx, s.Device.Person())
	agreed := false
	s.Life.Poll(ctx, reviewWait, func() bool { agreed = inStep(); return agreed || err != nil })
	return err == nil && agreed
}

// listsUnknownHosts reports whether this person's list names a host of a space that the records here do not.
func (s *Service) listsUnknownHosts(space authority.SpaceID) (unknown bool) {
	for key, value := range s.Mesh.List() {
		if listed, _ := ownlist.ListedSpace(key); listed != space {
			continue
		}
		link, _ := links.Unmarshal(value) // One that cannot be read names nobody.
		_ = s.Node.Graph(space, func(g *authority.Graph) {
			for _, host := range link.Hosts {
				unknown = unknown || g.Membership(host.Key) == authority.Stranger
			}
		})
	}
	return unknown
}
