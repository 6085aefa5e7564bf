package client

import (
	"cmp"
	"context"
	"net/http"

	"harborline/schema"
)

// TreeWritten is [schema.TreeWritten].
type TreeWritten = schema.TreeWritten

// MoveTree is [Client.Move] for a folder. It moves nothing if a path is taken, or if any document needs consent.
// If it stops part of the way, the same call moves the rest.
func (c *Client) MoveTree(ctx context.Context, from, to Doc, opts WriteOptions) (TreeWritten, error) {
	tree, err := do[TreeWritten](ctx, c, request{method: http.MethodPost, path: "/v1/tree/move", query: writeParams(opts, from, "to_scope", to.Scope, "to_path", to.Path)})
	return tree, cmp.Or(err, tree.Check(opts))
}

// RemoveTree is [Client.Remove] for a folder.
func (c *Client) RemoveTree(ctx context.Context, folder Doc, opts WriteOptions) (TreeWritten, error) {
	tree, err := do[TreeWritten](ctx, c, request{method: http.MethodDelete, path: "/v1/tree", query: writeParams(opts, folder)})
	return tree, cmp.Or(err, tree.Check(opts))
}
