package peer

import (
	"context"

	"harborline/schema"
)

// WithdrawInvitation takes back an invitation of whichever identity made it.
func (c Combined) WithdrawInvitation(ctx context.Context, req schema.InvitationRequest) (schema.Invitation, error) {
	return c.asInviter(func(q *Peer) (schema.Invitation, error) { return q.Invitations.Withdraw(ctx, req) })
}

// KeepInvitation keeps a paused one.
func (c Combined) KeepInvitation(ctx context.Context, req schema.InvitationRequest) (schema.Invitation, error) {
	return c.asInviter(func(q *Peer) (schema.Invitation, error) { return q.Invitations.Keep(ctx, req) })
}

// asInviter acts as each identity in turn, until one knows the invitation.
func (c Combined) asInviter(act func(*Peer) (schema.Invitation, error)) (out schema.Invitation, err error) {
	for _, q := range c.Identities() {
		if out, err = act(q); schema.CodeOf(err) != schema.CodeNotFound {
			break
		}
	}
	return out, err
}

// CancelJoin gives up a space that any of the person's identities waits for.
func (p *Peer) CancelJoin(ctx context.Context, req schema.CancelJoinRequest) (err error) {
	for _, q := range p.Identities() {
		if err = q.Joining.Cancel(ctx, req); schema.CodeOf(err) != schema.CodeNotFound {
			break
		}
	}
	return err
}
