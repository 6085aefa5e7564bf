package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func peopleRoutes() []route {
	return []route{
		get("/v1/identity", "This person's IDs and card", nil,
			func(c *call) (client.Identity, error) { return c.peer.Identity(), nil }),
		get("/v1/contacts", "List the contacts", nil,
			func(c *call) ([]client.Contact, error) { return c.peer.Contacts.List(), nil }),
		post("/v1/contacts", "Remember a person", func(p *peer.Peer, ctx context.Context, req client.ContactRequest) (client.Contact, error) {
			return p.Contacts.Add(ctx, req)
		}),
		post("/v1/contacts/rename", "Rename a contact", func(p *peer.Peer, ctx context.Context, req client.RenameContactRequest) (client.Contact, error) {
			return p.Contacts.Rename(ctx, req)
		}),
		command("/v1/contacts/remove", "Forget a contact", func(p *peer.Peer, ctx context.Context, req client.ContactRequest) error {
			return p.Contacts.Remove(ctx, req)
		}),
		get("/v1/notices", "List strangers' grants that wait for consent", nil,
			func(c *call) ([]client.Notice, error) { return c.peer.Joining.Notices(), nil }),
		post("/v1/notices/accept", "Join the space of a notice", func(p *peer.Peer, ctx context.Context, req client.NoticeRequest) (client.Joined, error) {
			return p.Joining.AcceptNotice(ctx, req)
		}),
		command("/v1/notices/decline", "Drop a notice", func(p *peer.Peer, ctx context.Context, req client.NoticeRequest) error {
			return p.Joining.DeclineNotice(ctx, req)
		}),
	}
}
