package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func offlineRoutes() []route {
	return []route{
		get("/v1/offline", "Whether a space is prepared for a shutdown, and what its devices lack", []param{spaceParam},
			func(c *call) (client.Readiness, error) { return c.peer.Preparing.Readiness(c.query.Get("space")) }),
		change("/v1/offline", "Prepare a space for a shutdown, or end that", func(p *peer.Peer, ctx context.Context, req client.PrepareRequest) (client.Readiness, error) {
			return p.Preparing.Prepare(ctx, req)
		}),
	}
}
