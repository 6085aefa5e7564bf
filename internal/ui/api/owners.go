package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func ownerRoutes() []route {
	return []route{
		get("/v1/owners", "Who owns a space, and who can change that", []param{spaceParam},
			func(c *call) (client.Ownership, error) { return c.peer.Owners.Show(c.query.Get("space")) }),
		change("/v1/offboard", "Remove a person from every space", func(p *peer.Peer, ctx context.Context, req client.OffboardRequest) (client.Offboarded, error) {
			return peer.Combined{Peer: p}.Offboard(ctx, req)
		}),
		change("/v1/owners/propose", "Propose a change of owners or trustees", func(p *peer.Peer, ctx context.Context, req client.OwnersRequest) (client.OwnerChange, error) {
			return peer.Combined{Peer: p}.ChangeOwners(ctx, req.Waiting, func() (client.OwnerChange, error) { return p.Owners.Propose(ctx, req) })
		}),
		post("/v1/owners/approve", "Approve a change of owners", func(p *peer.Peer, _ context.Context, req client.ApprovalRequest) (client.OwnerChange, error) {
			return p.Owners.Approve(req)
		}),
		change("/v1/owners/apply", "Put an approved change of owners into force", func(p *peer.Peer, ctx context.Context, req client.ApplyRequest) (client.OwnerChange, error) {
			return peer.Combined{Peer: p}.ChangeOwners(ctx, req.Waiting, func() (client.OwnerChange, error) { return p.Owners.Apply(ctx, req) })
		}),
	}
}
