package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func nearbyRoutes() []route {
	return []route{
		get("/v1/nearby", "List the local networks, and the colleagues found on them", nil,
			func(c *call) (client.Nearby, error) { return c.peer.Nearby.Status(), nil }),
		post("/v1/nearby/approve", "Allow beacons on a network, or take that back", func(p *peer.Peer, ctx context.Context, req client.ApproveNetworkRequest) (client.Nearby, error) {
			return p.Nearby.Approve(ctx, req)
		}),
		get("/v1/nearby/code", "A code by which a colleague finds this device", nil,
			func(c *call) (client.NearbyCode, error) { return c.peer.Nearby.Code(c.ctx) }),
		post("/v1/nearby/connect", "Find a colleague's device by its code", func(p *peer.Peer, ctx context.Context, req client.NearbyCode) (client.Nearby, error) {
			return p.Nearby.Connect(ctx, req)
		}),
	}
}
