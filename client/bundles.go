package client

import (
	"context"
	"io"
	"net/http"

	"harborline/schema"
)

// ExportBundle opens a file with all of a space that one person may hold, which only their devices can read. The caller closes it.
// Its size is not known in advance. If a read fails, discard what has come.
func (c *Client) ExportBundle(ctx context.Context, req BundleRequest) (io.ReadCloser, error) {
	resp, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/bundle", query: params("space", req.Space, "who", req.Who)})
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// ImportBundle takes in such a file, and checks it as it would a peer.
func (c *Client) ImportBundle(ctx context.Context, r io.Reader) (BundleImported, error) {
	return do[BundleImported](ctx, c, request{method: http.MethodPost, path: "/v1/bundle", contentType: ContentBinary, body: r})
}

type (
	// BundleRequest is [schema.BundleRequest].
	BundleRequest = schema.BundleRequest
	// BundleImported is [schema.BundleImported].
	BundleImported = schema.BundleImported
)
