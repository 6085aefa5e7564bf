package client

import (
	"context"

	"harborline/schema"
)

// Erase destroys a document or one version on every peer, and waits until that is confirmed. It cannot be undone.
// An error of [CodeTimeout] comes with the result, and means that it stands, and is not yet confirmed.
func (c *Client) Erase(ctx context.Context, req EraseRequest) (Erased, error) {
	return postChange[Erased](ctx, c, "/v1/erase", req)
}

// DeleteScope is Erase for all that is in a space or group. It takes an owner.
func (c *Client) DeleteScope(ctx context.Context, req DeleteScopeRequest) (Erased, error) {
	return postChange[Erased](ctx, c, "/v1/scopes/delete", req)
}

// Erasures lists this person's erasures in a space, oldest first, with the peers that have yet to carry each out.
func (c *Client) Erasures(ctx context.Context, space string) ([]ListedErasure, error) {
	return get[[]ListedErasure](ctx, c, "/v1/erasures", params("space", space))
}

// Retention returns how long a space keeps earlier versions.
func (c *Client) Retention(ctx context.Context, space string) (Retention, error) {
	return get[Retention](ctx, c, "/v1/retention", params("space", space))
}

// SetRetention changes that. It takes an owner, whose devices then erase what is older.
func (c *Client) SetRetention(ctx context.Context, req Retention) (Retention, error) {
	return post[Retention](ctx, c, "/v1/retention", req)
}

type (
	// Retention is [schema.Retention].
	Retention = schema.Retention
	// EraseRequest is [schema.EraseRequest].
	EraseRequest = schema.EraseRequest
	// DeleteScopeRequest is [schema.DeleteScopeRequest].
	DeleteScopeRequest = schema.DeleteScopeRequest
	// Erased is [schema.Erased].
	Erased = schema.Erased
	// Erasure is [schema.Erasure].
	Erasure = schema.Erasure
	// ListedErasure is [schema.ListedErasure].
	ListedErasure = schema.ListedErasure
	// UndeletedGroup is [schema.UndeletedGroup].
	UndeletedGroup = schema.UndeletedGroup
)

// EventErased is [schema.EventErased].
const EventErased = schema.EventErased
