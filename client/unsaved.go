package client

import (
	"context"
	"net/http"

	"harborline/schema"
)

// Unsaved lists the work that was kept when this device lost access before it could send it.
func (c *Client) Unsaved(ctx context.Context) ([]UnsavedFile, error) {
	return get[[]UnsavedFile](ctx, c, "/v1/unsaved", nil)
}

// GetUnsaved opens one of those files. The caller closes it.
func (c *Client) GetUnsaved(ctx context.Context, name string) (*Content, error) {
	return c.content(ctx, request{method: http.MethodGet, path: "/v1/unsaved/content", query: params("name", name)})
}

// DiscardUnsaved deletes one of those files for good.
func (c *Client) DiscardUnsaved(ctx context.Context, name string) error {
	return c.command(ctx, "/v1/unsaved/discard", UnsavedRequest{Name: name})
}

type (
	// UnsavedFile is [schema.UnsavedFile].
	UnsavedFile = schema.UnsavedFile
	// UnsavedRequest is [schema.UnsavedRequest].
	UnsavedRequest = schema.UnsavedRequest
)
