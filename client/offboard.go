package client

import (
	"context"

	"harborline/schema"
)

// Offboard removes a person from every space, as far as the caller has the right, and waits until that is confirmed.
// Look at [Offboarded.Left]. An error of [CodeTimeout] comes with the result, and means that the cuts stand.
func (c *Client) Offboard(ctx context.Context, req OffboardRequest) (Offboarded, error) {
	return postChange[Offboarded](ctx, c, "/v1/offboard", req)
}

type (
	// OffboardRequest is [schema.OffboardRequest].
	OffboardRequest = schema.OffboardRequest
	// Offboarded is [schema.Offboarded].
	Offboarded = schema.Offboarded
	// OffboardedSpace is [schema.OffboardedSpace].
	OffboardedSpace = schema.OffboardedSpace
)
