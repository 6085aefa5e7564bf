package client

import (
	"context"
	"net/url"

	"harborline/schema"
)

type (
	// AccessChange is one grant or cut in a space's history.
	AccessChange = schema.AccessChange
	// PastReadersRequest asks who could read at some time in a period.
	PastReadersRequest = schema.PastReadersRequest
	// PastReaders is who could read in a period.
	PastReaders = schema.PastReaders
)

// AccessLog lists the changes of access that concern a scope, the oldest first. It takes an admin of the space.
func (c *Client) AccessLog(ctx context.Context, target string) ([]AccessChange, error) {
	return get[[]AccessChange](ctx, c, "/v1/access-log", url.Values{"target": {target}})
}

// PastReaders lists who could read a scope or a document in a period. It takes an admin of the space.
func (c *Client) PastReaders(ctx context.Context, req PastReadersRequest) (PastReaders, error) {
	return post[PastReaders](ctx, c, "/v1/past-readers", req)
}
