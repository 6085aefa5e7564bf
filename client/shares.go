package client

import (
	"context"

	"harborline/schema"
)

// ShareDocument gives one person one document, without its earlier versions and comments. Doing it again changes the terms.
func (c *Client) ShareDocument(ctx context.Context, req ShareRequest) (Shared, error) {
	return postChange[Shared](ctx, c, "/v1/shares", req)
}

// Unshare ends a person's share of a document. An error of [CodeTimeout] means that it stands, and is not yet confirmed.
func (c *Client) Unshare(ctx context.Context, req UnshareRequest) (Confirmation, error) {
	return postChange[Confirmation](ctx, c, "/v1/shares/end", req)
}

// Shares lists the shares of a document, or of a whole scope if doc names none.
func (c *Client) Shares(ctx context.Context, doc Doc) ([]Share, error) {
	return get[[]Share](ctx, c, "/v1/shares", params("scope", doc.Scope, "path", doc.Path, "resource", doc.Resource))
}

type (
	// ShareRequest is [schema.ShareRequest].
	ShareRequest = schema.ShareRequest
	// UnshareRequest is [schema.UnshareRequest].
	UnshareRequest = schema.UnshareRequest
	// Share is [schema.Share].
	Share = schema.Share
	// Shared is [schema.Shared].
	Shared = schema.Shared
)
