package web

import (
	"context"

	"harborline/client"
)

// describeRequest is the part of an operator's policy that a page may change.
type describeRequest struct {
	Name      string `json:"name"`
	Contact   string `json:"contact"`
	ForAnyone bool   `json:"for_anyone"`
}

func networkOperations(c *client.Client) Operations {
	return Operations{
		"network/health": call(func(ctx context.Context, _ client.Done) (client.Network, error) { return c.NetworkHealth(ctx) }),
		"hosted":         call(func(ctx context.Context, _ client.Done) (client.Hosted, error) { return c.Hosted(ctx) }),
		"hosted/drop":    call(c.Drop),
		"hosted/policy": call(func(ctx context.Context, _ client.Done) (client.Policy, error) {
			settings, err := c.Settings(ctx)
			return settings.Policy, err
		}),
		"hosted/describe": command(func(ctx context.Context, r describeRequest) error {
			settings, err := c.Settings(ctx)
			if err == nil {
				settings.Policy.Name, settings.Policy.Contact, settings.Policy.ForAnyone = r.Name, r.Contact, r.ForAnyone
				_, err = c.SetSettings(ctx, settings)
			}
			return err
		}),
	}
}
