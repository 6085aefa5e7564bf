package hosting

import (
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// hostsJustLeft reports whether too few hosts are in reach to seat another, though their lease has not run out. They may only be restarting.
func (s *Service) hostsJustLeft(space authority.SpaceID) bool {
	status, _ := s.Node.SpaceStatus(space)
	hosts := slices.DeleteFunc(status.Peers, func(p replicate.PeerStatus) bool { return !p.Host })
	away := slices.DeleteFunc(slices.Clone(hosts), func(p replicate.PeerStatus) bool { return p.Connected })
	return status.Serving && status.Lease <= authority.DefaultLease && len(away) > 0 && 2*len(away) >= len(hosts)
}

// checkCanSeat tells the owner if a host that was added waits for present hosts that are in no state to seat it.
// A device that is offline cannot tell.
func (s *Service) checkCanSeat(space authority.SpaceID, card identity.Card) error {
	var seated []identity.DeviceID
	if err := s.Node.Graph(space, func(g *authority.Graph) { seated = g.Hosts() }); err != nil {
		return apitypes.DoneHere(err)
	}
	if len(seated) == 0 || slices.ContainsFunc(card.Devices, func(c identity.Chain) bool { return slices.Contains(seated, c.Device()) }) {
		return nil
	}
	status, _ := s.Node.SpaceStatus(space)
	able := slices.Clone(status.Peers)
	tooFewWithout := func(unable func(replicate.PeerStatus) bool) bool {
		able = slices.DeleteFunc(able, unable)
		return 2*len(able) <= len(seated)
	}
	stuck := func(why string) *schema.Error {
		return schema.Errorf(schema.CodeTimeout, "the host is named, but cannot take its seat yet: %s", why)
	}
	switch away := tooFewWithout(func(p replicate.PeerStatus) bool { return !p.Connected || !slices.Contains(seated, p.Device) }); {
	case len(able) == 0 && !s.Mesh.Status().Attached:
	case away:
		return stuck("most of the present hosts must agree, and too few are in reach").
			WithHint("it joins by itself when they are back; if they are gone for good, run `harborline host replace` with the recovery code")
	case tooFewWithout(func(p replicate.PeerStatus) bool { return p.Unproven }):
		return stuck("a present host has restarted, and does not count yet").
			WithHint("`harborline status` says whom it waits for; bring those online, or see `harborline host release`")
	case tooFewWithout(func(p replicate.PeerStatus) bool { return p.NoRoom }):
		return stuck("a present host has no room to store the change").
			WithHint("it joins by itself once that host's operator frees some; or else run `harborline host remove` and `harborline host abandon` for the full one")
	}
	return nil
}
