package hosting

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Abandon dismisses hosts that are gone for good, and settles that without their majority.
func (s *Service) Abandon(ctx context.Context, req schema.AbandonRequest) ([]schema.Host, error) {
	space, err := s.ownedSpace(req.Space)
	if err != nil {
		return nil, err
	}
	gone, err := input.ResolveAll(req.Hosts, func(text string) (schema.Host, error) { return s.resolveHost(space, text) })
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(gone, func(h schema.Host) bool { return h.Connected && !h.Leaving }); i >= 0 { // One that will not leave may be a thief's.
		return nil, schema.Errorf(schema.CodeConflict, "the host %.12s is not gone: it is connected now", gone[i].Device).
			WithHint("dismiss it with `harborline host remove`")
	}
	for _, h := range s.failedNewcomers(ctx, space) {
		if !slices.ContainsFunc(gone, func(g schema.Host) bool { return g.Device == h.Device }) {
			return nil, schema.Errorf(schema.CodeConflict, "nothing was changed, because %.12s would become a host, and does not answer for the space", h.Device).
				WithHint("wait for it, or dismiss it first with `harborline host remove --no-wait`")
		}
	}
	return s.hostsAfter(space, s.giveUp(ctx, space, gone, nil, req.AcceptCost, req.Recovery))
}

// giveUp signs a roster without some hosts, and with some new ones.
func (s *Service) giveUp(ctx context.Context, space authority.SpaceID, gone []schema.Host, next []identity.Card, costAccepted bool, recovery string) error {
	if !costAccepted {
		return schema.Errorf(schema.CodeInvalid, "nothing was changed, because abandoning hosts has a cost that you have not accepted").WithHint("%s", schema.AbandonCost)
	}
	key, err := s.OwnersKey(recovery)
	if err != nil {
		return err
	}
	if _, err := s.dismiss(space, gone...); apitypes.Failed(err) {
		return err
	}
	for _, card := range next {
		if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return s.HostRecords(g, card) }); apitypes.Failed(err) {
			return err
		}
	}
	return apitypes.DoneHere(cmp.Or(s.Node.Cuts.Override(space, key), s.Node.Sync(ctx)))
}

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
	if len(hosts) > 0 { // With none, they have been abandoned already.
		gone := s.unanswering(ctx, hosts)
		if 2*len(gone) < len(hosts) {
			return nil, schema.Errorf(schema.CodeConflict, "nothing was changed, because most of the hosts answer").
				WithHint("dismiss a single host with `harborline host remove`")
		}
		next, err := s.findNewHosts(ctx, space)
		if err != nil {
			return nil, err
		}
		// A host that is left seats the new ones. Otherwise this roster names them, since it is the last that an old host is shown, and passes on.
		if len(gone) < len(hosts) {
			next = nil
		}
		if err := s.giveUp(ctx, space, append(gone, s.failedNewcomers(ctx, space)...), next, req.AcceptCost, req.Recovery); err != nil {
			return nil, err
		}
	}
	return s.Auto(context.WithoutCancel(ctx), schema.ScopeRequest{Scope: space.String()})
}

// failedNewcomers returns the peers that have been asked to be hosts, and are silent or have declined. A recovered roster would seat them.
func (s *Service) failedNewcomers(ctx context.Context, space authority.SpaceID) []schema.Host {
	hosts, _ := s.describe(space, (*authority.Graph).Appointed) // Whatever is done next reports a space that has gone.
	hosts = slices.DeleteFunc(hosts, func(h schema.Host) bool { return !h.Joining })
	failed := s.unanswering(ctx, hosts)
	status, _ := s.Node.SpaceStatus(space)
	return slices.DeleteFunc(hosts, func(h schema.Host) bool {
		declined := func(p replicate.PeerStatus) bool { return p.Declined && p.Device.String() == h.Device }
		return !slices.Contains(failed, h) && !slices.ContainsFunc(status.Peers, declined)
	})
}

// unanswering calls each host that is not connected, since this device may only just have started, and returns those that stay silent.
func (s *Service) unanswering(ctx context.Context, hosts []schema.Host) []schema.Host {
	ctx, cancel := s.Life.Bound(ctx, dial.AskTimeout)
	defer cancel()
	silent := make([]schema.Host, len(hosts))
	_ = await.Each(context.WithoutCancel(ctx), hosts, len(hosts), func(_ context.Context, h schema.Host) error { // Silence is an answer too.
		if h.Connected {
			return nil
		}
		key, _ := identity.ParseDeviceID(h.Device) // describe wrote it
		if _, err := s.Mesh.HostCard(ctx, mesh.Seed{Key: key, Address: h.Address}); err != nil {
			silent[slices.Index(hosts, h)] = h
		}
		return nil
	})
	return slices.DeleteFunc(silent, func(h schema.Host) bool { return h.Device == "" })
}

// findNewHosts also tells hosts that are gone from a device that is offline.
func (s *Service) findNewHosts(ctx context.Context, space authority.SpaceID) ([]identity.Card, error) {
	var (
		owners []identity.PersonID
		tried  []identity.DeviceID
	)
	if err := s.Node.Graph(space, func(g *authority.Graph) { owners, tried = g.Owners(), triedIn(g) }); err != nil {
		return nil, err
	}
	if cards := s.FindHosts(ctx, space, owners, s.WantedHosts(), tried); len(cards) > 0 {
		return cards, nil
	}
	return nil, schema.Errorf(schema.CodeUnavailable, "nothing was changed, because no other community peer has agreed to host the space").
		WithHint("check that you are online, or join through another peer with `harborline serve --peer CARD`")
}
