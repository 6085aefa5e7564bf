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

// Selection is [schema.Selection].
type Selection = schema.Selection

// MaxHits is the most that a page of a search's results can have.
const MaxHits = schema.MaxHits

// Copy makes new documents of a selection, inside the peer. to is the path of a single document's copy, or else the folder for them all.
// It copies nothing if a path has another text, or if any document needs consent. If it stops part of the way, the same call copies the rest.
// As in [Client.Import], what was removed there is left out, and the result then comes with an error.
func (c *Client) Copy(ctx context.Context, from Selection, to Doc, opts WriteOptions) (Imported, error) {
	copied, err := do[Imported](ctx, c, request{method: http.MethodPost, path: "/v1/copy", query: writeParams(opts, from.Doc, "query", from.Query, "to_scope", to.Scope, "to_path", to.Path)})
	if err == nil && len(copied.LeftOut) > 0 {
		err = Errorf(CodeInvalid, "%d of the documents were left out, such as %q: %s", len(copied.LeftOut), copied.LeftOut[0].Path, copied.LeftOut[0].Reason)
	}
	return copied, cmp.Or(err, opts.Explain(copied.State, copied.Trouble))
}
