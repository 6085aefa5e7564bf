package client

import (
	"context"

	"harborline/schema"
)

// SaveTyped writes an editor's version, and waits for this device's disk. Repeating a save writes nothing more.
func (c *Client) SaveTyped(ctx context.Context, save TypedSave) (Written, error) {
	return post[Written](ctx, c, "/v1/typing/save", save)
}

// Typed returns the edits that an editor lacks. It first settles concurrent
// versions that an editor may not join by itself.
func (c *Client) Typed(ctx context.Context, req TypedRequest) (Typed, error) {
	return post[Typed](ctx, c, "/v1/typing/updates", req)
}

type (
	// TypedSave is [schema.TypedSave].
	TypedSave = schema.TypedSave
	// TypedRequest is [schema.TypedRequest].
	TypedRequest = schema.TypedRequest
	// Typed is [schema.Typed].
	Typed = schema.Typed
	// TypedConflict is [schema.TypedConflict].
	TypedConflict = schema.TypedConflict
	// TypedStep is [schema.TypedStep].
	TypedStep = schema.TypedStep
)

// These constants are described in package [schema].
const (
	CodeNotText = schema.CodeNotText
)
