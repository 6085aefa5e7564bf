package web

import (
	"context"

	"harborline/client"
)

func ownerOperations(c *client.Client) Operations {
	return Operations{
		"owners": call(func(ctx context.Context, r client.ScopeRequest) (client.Ownership, error) {
			return c.Owners(ctx, r.Scope)
		}),
		"owners/propose": call(keepingResult(c.ProposeOwners)),
		"owners/approve": call(c.ApproveOwners),
		"owners/apply":   call(keepingResult(c.ApplyOwners)),
	}
}

// keepingResult answers with a change that is made but not confirmed, since its shares are shown only once.
func keepingResult[In any](op func(context.Context, In) (client.OwnerChange, error)) func(context.Context, In) (client.OwnerChange, error) {
	return func(ctx context.Context, in In) (client.OwnerChange, error) {
		change, err := op(ctx, in)
		if client.CodeOf(err) == client.CodeTimeout && change.Record != "" {
			err = nil
		}
		return change, err
	}
}
