package client

import (
	"context"

	"harborline/schema"
)

// Owners says who owns a space, and who can change that.
func (c *Client) Owners(ctx context.Context, space string) (Ownership, error) {
	return get[Ownership](ctx, c, "/v1/owners", params("space", space))
}

// ProposeOwners changes a space's owners or trustees if this person's approval is enough, and otherwise
// returns a text for others to approve. An error of [CodeTimeout] comes with the result, and means that the change stands.
func (c *Client) ProposeOwners(ctx context.Context, req OwnersRequest) (OwnerChange, error) {
	return postChange[OwnerChange](ctx, c, "/v1/owners/propose", req)
}

// ApproveOwners returns the text to send to whoever applies the change. It changes nothing itself.
func (c *Client) ApproveOwners(ctx context.Context, req ApprovalRequest) (OwnerChange, error) {
	return post[OwnerChange](ctx, c, "/v1/owners/approve", req)
}

// ApplyOwners puts an approved change into force. An error of [CodeTimeout] is as for [Client.ProposeOwners].
func (c *Client) ApplyOwners(ctx context.Context, req ApplyRequest) (OwnerChange, error) {
	return postChange[OwnerChange](ctx, c, "/v1/owners/apply", req)
}

type (
	// Quorum is [schema.Quorum].
	Quorum = schema.Quorum
	// Ownership is [schema.Ownership].
	Ownership = schema.Ownership
	// OwnersRequest is [schema.OwnersRequest].
	OwnersRequest = schema.OwnersRequest
	// ApprovalRequest is [schema.ApprovalRequest].
	ApprovalRequest = schema.ApprovalRequest
	// ApplyRequest is [schema.ApplyRequest].
	ApplyRequest = schema.ApplyRequest
	// OwnerChange is [schema.OwnerChange].
	OwnerChange = schema.OwnerChange
	// TrusteeShare is [schema.TrusteeShare].
	TrusteeShare = schema.TrusteeShare
)
