package peer

import (
	"harborline/internal/app/invitations"
	"harborline/internal/app/joining"
	"harborline/internal/net/mesh"
)

// receiveNotice passes a notice to the handler for its kind. A notice may come
// more than once, and comes again if its handler fails.
func (p *Peer) receiveNotice(notice mesh.Notice) error {
	if p.role == mesh.RoleCommunity || p.Contacts.IsRetired(notice.From) || p.Self.IsAlias && notice.Kind != invitations.AcceptanceKind {
		return nil
	}
	handlers := map[string]func(mesh.Notice) error{
		joining.GrantNoticeKind:    p.Joining.ReceiveGrantNotice,
		invitations.AcceptanceKind: p.Invitations.ReceiveAcceptance,
		invitations.VerdictKind:    p.Invitations.ReceiveVerdict,
	}
	if handle, known := handlers[notice.Kind]; known {
		return handle(notice)
	}
	return nil
}
