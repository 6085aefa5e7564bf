package peer

import (
	"harborline/internal/app/spaces/joining"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// HearAgainOf gives the peer a notice of another's only space, as one that an earlier release had taken.
func (p *Peer) HearAgainOf(from *Peer, sender identity.Chain) error {
	payload := codec.Marshal(map[int]any{1: from.reach.LinkTo(from.node.Spaces()[0])})
	return p.receiveNotice(mesh.Notice{From: sender, Kind: joining.GrantNoticeKind, Payload: payload, Again: true})
}
