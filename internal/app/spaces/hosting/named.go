package hosting

import (
	"context"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// RefusalHint says why a community peer turns a space away.
const RefusalHint = "most community peers host only for those on the network's list of members, so ask a keeper to list you, or ask the peer's operator"

// Ask puts a space to the hosts that its owner has named, and returns those that refuse it. One that is out of reach is not among them.
func (s *Service) Ask(ctx context.Context, space authority.SpaceID, owners []identity.PersonID, hosts ...identity.Card) []identity.DeviceID {
	var keys []identity.DeviceID
	for _, card := range hosts {
		for _, chain := range card.Live() {
			keys = append(keys, chain.Device())
		}
	}
	patience := namedWait
	if s.Self.IsAlias { // It may have to fetch a voucher first.
		patience = placementTimeout
	}
	ctx, cancel := s.Life.Bound(ctx, patience)
	defer cancel()
	return s.Mesh.NameHosts(ctx, space, owners, keys)
}

// CheckTaken reports a host that has been named though it refused. One may yet take the space from a fellow host, or have it already.
func (s *Service) CheckTaken(ctx context.Context, space authority.SpaceID, refusing []identity.DeviceID) error {
	if len(refusing) == 0 || s.awaitStatus(ctx, space, namedWait, func(status replicate.SpaceStatus) bool {
		refusing = slices.DeleteFunc(refusing, func(host identity.DeviceID) bool {
			return slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Device == host && (p.Ready || p.InSync) && !p.Declined })
		})
		return len(refusing) == 0
	}) {
		return nil
	}
	return schema.Errorf(schema.CodeTimeout, "the host %.12s is named, but does not accept this space", refusing[0]).
		WithHint("%s; it takes the space by itself once it may", RefusalHint)
}
