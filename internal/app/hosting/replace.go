package hosting

import (
	"context"
	"slices"

	"harborline/internal/app/reach"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Replace abandons the hosts that do not answer, and picks new ones, which the members' devices and any host that is left then fill.
// It changes nothing unless those hosts are too many for the rest to replace, and some other peer would take the space.
func (s *Service) Replace(ctx context.Context, req schema.ReplaceHostsRequest) ([]schema.Host, error) {
	space, err := s.ownedSpace(req.Space)
	if err != nil {
		return nil, err
	}
	hosts, err := s.describe(space, (*authority.Graph).Hosts)
	if err != nil {
		return nil, err
	}
	if len(hosts) > 0 { // With none, an earlier try has got so far.
		gone := s.unanswering(ctx, hosts)
		if 2*len(gone) < len(hosts) {
			return nil, schema.Errorf(schema.CodeConflict, "nothing was changed, because most of the hosts answer").
				WithHint("dismiss a single host with `harborline host remove`")
		}
		if err := s.needNewHost(ctx, space); err != nil {
			return nil, err
		}
		if _, err := s.Abandon(ctx, schema.AbandonRequest{Space: space.String(), Hosts: gone, AcceptCost: req.AcceptCost, Recovery: req.Recovery}); err != nil {
			return nil, err
		}
	}
	return s.Auto(context.WithoutCancel(ctx), schema.ScopeRequest{Scope: space.String()})
}

// unanswering calls each host that is not connected, since this device may only just have started, and returns those that stay silent.
func (s *Service) unanswering(ctx context.Context, hosts []schema.Host) []string {
	ctx, cancel := s.Life.Bound(ctx, reach.AskTimeout)
	defer cancel()
	silent := make([]string, len(hosts))
	_ = await.Each(context.WithoutCancel(ctx), hosts, len(hosts), func(_ context.Context, h schema.Host) error { // Silence is an answer too.
		if h.Connected {
			return nil
		}
		key, _ := identity.ParseDeviceID(h.Device) // describe wrote it
		if _, err := s.Mesh.HostCard(ctx, mesh.Seed{Key: key, Address: h.Address}); err != nil {
			silent[slices.Index(hosts, h)] = h.Device
		}
		return nil
	})
	return slices.DeleteFunc(silent, func(device string) bool { return device == "" })
}

// needNewHost also tells hosts that are gone from a device that is offline.
func (s *Service) needNewHost(ctx context.Context, space authority.SpaceID) error {
	var (
		owners []identity.PersonID
		tried  []identity.DeviceID
	)
	if err := s.Node.Graph(space, func(g *authority.Graph) { owners, tried = g.Owners(), triedIn(g) }); err != nil || len(s.FindHosts(ctx, space, owners, 1, tried)) > 0 {
		return err
	}
	return schema.Errorf(schema.CodeUnavailable, "nothing was changed, because no other community peer has agreed to host the space").
		WithHint("check that you are online, or join through another peer with `harborline serve --peer CARD`")
}
