package web

import (
	"context"
	"net/http"

	"harborline/client"
)

// sharingRoutes are the operations of the pages about contacts and access.
func sharingRoutes(c *client.Client) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"contact/rename": call(c.RenameContact),
		"hosts": call(func(ctx context.Context, r client.ScopeRequest) ([]client.Host, error) {
			return c.Hosts(ctx, r.Scope)
		}),
	}
}
