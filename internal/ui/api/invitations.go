package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func invitationRoutes() []route {
	return []route{
		post("/v1/invitations", "Make a link that admits one person", func(p *peer.Peer, ctx context.Context, req client.InviteRequest) (client.Invitation, error) {
			return p.Invitations.Invite(ctx, req)
		}),
		get("/v1/invitations", "List the invitations made or accepted on this device", nil,
			func(c *call) ([]client.Invitation, error) { return c.peer.Invitations(), nil }),
		change("/v1/invitations/withdraw", "Take an invitation back", func(p *peer.Peer, ctx context.Context, req client.InvitationRequest) (client.Invitation, error) {
			return peer.Combined{Peer: p}.WithdrawInvitation(ctx, req)
		}),
		post("/v1/invitations/keep", "Keep an invitation that a restore has paused", func(p *peer.Peer, ctx context.Context, req client.InvitationRequest) (client.Invitation, error) {
			return peer.Combined{Peer: p}.KeepInvitation(ctx, req)
		}),
		post("/v1/sources", "Make a space and a link for an outside source", func(p *peer.Peer, ctx context.Context, req client.SourceRequest) (client.Invitation, error) {
			return p.Aliases.InviteSource(ctx, req)
		}),
		get("/v1/contacts/safety-code", "The code to compare with a person", []param{{"who", "A contact's name, a person ID or a card.", true}},
			func(c *call) (client.SafetyCode, error) { return c.peer.SafetyCode(c.query.Get("who")) }),
	}
}
