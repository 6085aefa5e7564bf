package hosting

import (
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Release makes a host serve a space without the word of its other hosts, until most of them answer again.
// On an owner's device it only ends the wait of hosts that have restarted.
func (s *Service) Release(ctx context.Context, req schema.ReleaseRequest) error {
	if s.Role != mesh.RoleCommunity {
		return s.releaseHosts(req)
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return err
	}
	if req.Recovery != "" {
		return schema.Errorf(schema.CodeInvalid, "a host's operator needs no recovery code").WithHint("leave it out, or run this on an owner's own device")
	}
	if err := s.Node.Cuts.Release(space); err != nil {
		return err
	}
	return apitypes.DoneHere(s.Node.Sync(ctx))
}

func (s *Service) releaseHosts(req schema.ReleaseRequest) error {
	if req.Recovery == "" { // or a stolen device could release a host that has forgotten its retirement
		return schema.Errorf(schema.CodeInvalid, "this is for a host's operator, or for an owner with the recovery code").
			WithHint("pass --recovery-file; if most hosts are gone for good, see `harborline host abandon`")
	}
	space, err := s.ownedSpace(req.Space)
	if err != nil {
		return err
	}
	key, err := s.OwnersKey(req.Recovery)
	if err != nil {
		return err
	}
	if status, _ := s.Node.SpaceStatus(space); !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Unproven }) {
		return schema.Errorf(schema.CodeUnavailable, "no host in reach waits to be released").WithHint("`harborline status` shows which hosts are connected")
	}
	return s.Node.Cuts.ReleaseHosts(space, key)
}
