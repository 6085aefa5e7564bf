package devices

import (
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// confine makes a welcome that admits a device to the chosen spaces alone. It must name them, since the device cannot read the person's list.
func (s *Service) confine(w *Welcome, request identity.Request, req schema.LinkDeviceRequest) error {
	if request.Phone {
		w.Seeds = slices.DeleteFunc(w.Seeds, func(seed links.Host) bool { return seed.Bridge == "" })
	}
	switch {
	case len(req.Spaces) == 0:
		return schema.Errorf(schema.CodeInvalid, "a phone gets only the spaces that you choose for it, and none was chosen").
			WithHint("pass --space SPACE for each")
	case req.Recovery != "":
		return schema.Errorf(schema.CodeInvalid, "a device that gets only some spaces cannot be independent of this one").WithHint("leave the recovery code out")
	case request.Phone && len(w.Seeds) == 0:
		return schema.Errorf(schema.CodeUnavailable, "a phone needs a bridge, and this device knows none that it may use").WithHint("ask whoever runs your community peers")
	case len(w.Seeds) == 0 && s.hasNetwork():
		return schema.Errorf(schema.CodeUnavailable, "this device knows no community peer that the new one may call").WithHint("ask whoever runs your community peers")
	}
	spaces, err := input.ResolveAll(req.Spaces, s.Names.Space) // A source's is an alias's, and unknown here.
	if err != nil {
		return err
	}
	var geneses [][]byte
	for _, space := range codec.SortIDs(spaces) {
		if s.Catalog.KnownForSource(space) { // It is from before aliases.
			return schema.Errorf(schema.CodeForbidden, "a source's space cannot be chosen, since the device may be a phone").WithHint("leave it out")
		}
		genesis, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]byte, error) {
			if g.Membership(s.Device.ID()) != authority.Member {
				return nil, schema.Errorf(schema.CodeForbidden, "this device is not in one of those spaces").WithHint("link from a device that is")
			}
			return g.At(0).Bytes(), nil
		})
		if err != nil {
			return err
		}
		geneses, w.Spaces = append(geneses, genesis), append(w.Spaces, s.Reach.LinkTo(space))
	}
	w.Cleared = s.toClear(w.Spaces)
	if w.Certificate, err = s.Device.Confine(request, geneses); err != nil {
		return schema.Errorf(schema.CodeInvalid, "%v", err)
	}
	return nil
}

func (s *Service) isGuarded(peer identity.DeviceID) bool {
	return s.Mesh.Get(ownlist.Key(ownlist.GuardedEntry, peer)) != nil
}

// toClear returns the unguarded hosts of some spaces that a confined device may call openly. Those have seen this person's address
// already, so that no source's space will be put there, or are outside the directory, where no peer could carry the calls.
func (s *Service) toClear(spaces []links.Link) (hosts []identity.DeviceID) {
	directory, shown := s.Mesh.Directory(), ownlist.Shown(s.Mesh)
	for _, link := range spaces {
		for _, host := range link.Hosts {
			listed := slices.ContainsFunc(directory, func(e mesh.Entry) bool { return e.Key == host.Key && !e.Down })
			if !s.isGuarded(host.Key) && (!listed || slices.Contains(shown, host.Key)) {
				hosts = append(hosts, host.Key)
			}
		}
	}
	return codec.SortIDs(hosts)
}

// listAsShown keeps sources' spaces away from the peers that a confined device will call openly, since it cannot list those itself.
func (s *Service) listAsShown(w Welcome) {
	for _, seed := range w.Seeds {
		s.OwnList.Publish(ownlist.ShownEntry, seed.Key, true)
	}
	for _, host := range w.Cleared {
		s.OwnList.Publish(ownlist.ShownEntry, host, true)
	}
	s.Mesh.SaveProfile()
}
