package web

import (
	"context"
	"net/http"

	"harborline/client"
)

// hosting is what the page shows of where a space is kept.
type hosting struct {
	Hosts       []client.Host `json:"hosts"`
	Lease       client.Lease  `json:"lease"`
	AbandonCost string        `json:"abandon_cost"`
}

// sharingRoutes are the operations of the pages about contacts and access.
func sharingRoutes(c *client.Client) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"contact/rename": call(c.RenameContact),
		"late/review":    call(c.ReviewLateCut),
		"lease":          call(c.SetLease),
		"host/remove":    call(c.RemoveHostWith),
		"host/abandon":   call(c.AbandonHosts),
		"host/add": call(func(ctx context.Context, r client.HostRequest) ([]client.Host, error) {
			return c.AddHost(ctx, r.Space, r.Host)
		}),
		"host/auto": call(func(ctx context.Context, r client.ScopeRequest) ([]client.Host, error) {
			return c.AutoHosts(ctx, r.Scope)
		}),
		"hosting": call(func(ctx context.Context, r client.ScopeRequest) (h hosting, err error) {
			h.AbandonCost = client.AbandonCost
			if h.Hosts, err = c.Hosts(ctx, r.Scope); err == nil {
				h.Lease, err = c.Lease(ctx, r.Scope)
			}
			return h, err
		}),
	}
}
