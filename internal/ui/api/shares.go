package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func shareRoutes() []route {
	return []route{
		get("/v1/shares", "Who has been given one document alone. With no document, the shares of the whole scope", docParams,
			func(c *call) ([]client.Share, error) {
				if _, err := c.dateAnswer(); err != nil {
					return nil, err
				}
				return c.peer.Guests.List(c.doc())
			}),
		change("/v1/shares", "Share one document with one person", func(p *peer.Peer, ctx context.Context, req client.ShareRequest) (client.Shared, error) {
			return p.Guests.Share(ctx, req)
		}),
		change("/v1/shares/end", "End a person's share of a document", func(p *peer.Peer, ctx context.Context, req client.UnshareRequest) (client.Confirmation, error) {
			return p.Guests.End(ctx, req)
		}),
	}
}
