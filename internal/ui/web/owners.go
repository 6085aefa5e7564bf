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
		"offboard":       call(keepingResult(c.Offboard)),
	}
}

// keepingResult answers with the report of a change that is made but not confirmed, since it cannot be had again.
func keepingResult[In, Out any](op func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (Out, error) {
		out, err := op(ctx, in)
		if client.CodeOf(err) == client.CodeTimeout {
			err = nil
		}
		return out, err
	}
}
