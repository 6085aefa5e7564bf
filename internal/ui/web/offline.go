package web

import (
	"context"

	"harborline/client"
)

// offlineOperations are those of the page about working without the internet.
func offlineOperations(c *client.Client) Operations {
	return Operations{
		"offline": call(func(ctx context.Context, r client.ScopeRequest) (client.Readiness, error) {
			return c.Readiness(ctx, r.Scope)
		}),
		"offline/prepare": call(c.Prepare),

		"nearby":         call(func(ctx context.Context, _ client.Done) (client.Nearby, error) { return c.Nearby(ctx) }),
		"nearby/approve": call(c.ApproveNetwork),
		"nearby/code":    call(func(ctx context.Context, _ client.Done) (client.NearbyCode, error) { return c.NearbyCode(ctx) }),
		"nearby/connect": call(c.ConnectNearby),
	}
}
