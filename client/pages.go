package client

import (
	"context"

	"harborline/schema"
)

// Box is [schema.Box].
type Box = schema.Box

// Mark is [schema.Mark].
type Mark = schema.Mark

// FindOnPagesRequest is [schema.FindOnPagesRequest].
type FindOnPagesRequest = schema.FindOnPagesRequest

// FoundOnPages is [schema.FoundOnPages].
type FoundOnPages = schema.FoundOnPages

// RedactPagesRequest is [schema.RedactPagesRequest].
type RedactPagesRequest = schema.RedactPagesRequest

// FindOnPages returns a box around each place where a PDF or a scan shows one of some names. Check Missing and Unread in the result.
func (c *Client) FindOnPages(ctx context.Context, req FindOnPagesRequest) (FoundOnPages, error) {
	return post[FoundOnPages](ctx, c, "/v1/pages/find", req)
}

// RedactPages makes a new document of pictures of a PDF's or a scan's pages, with some boxes black. The original is not changed.
// A wait that runs out gives the result and an error of [CodeTimeout].
func (c *Client) RedactPages(ctx context.Context, req RedactPagesRequest) (Written, error) {
	w, err := post[Written](ctx, c, "/v1/pages/redact", req)
	if err != nil {
		return w, err
	}
	return w, WriteOptions{Wait: req.Wait}.Explain(w.State, w.Trouble)
}
