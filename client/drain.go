package client

import (
	"context"

	"harborline/schema"
)

type (
	// DrainRequest starts moving every space off a community peer, or stops that.
	DrainRequest = schema.DrainRequest
	// Drain is how far a community peer has got with emptying itself.
	Drain = schema.Drain
	// StuckSpace is a space that cannot move off a peer, and why.
	StuckSpace = schema.StuckSpace
)

// SetDrain starts or cancels the drain of this community peer.
func (c *Client) SetDrain(ctx context.Context, req DrainRequest) (Drain, error) {
	return post[Drain](ctx, c, "/v1/drain", req)
}

// Drain says how far it has got.
func (c *Client) Drain(ctx context.Context) (Drain, error) {
	return get[Drain](ctx, c, "/v1/drain", nil)
}
