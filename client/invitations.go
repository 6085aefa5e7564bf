package client

import (
	"context"

	"harborline/schema"
)

// Invite makes a link that admits one person, who passes it to [Client.Join].
// Only this device can complete it.
func (c *Client) Invite(ctx context.Context, req InviteRequest) (Invitation, error) {
	return post[Invitation](ctx, c, "/v1/invitations", req)
}

// Invitations lists those that this device made or accepted, the soonest to expire first.
func (c *Client) Invitations(ctx context.Context) ([]Invitation, error) {
	return get[[]Invitation](ctx, c, "/v1/invitations", nil)
}

// WithdrawInvitation takes back an invitation that has admitted nobody. Until another peer has heard of that, the error has [CodeTimeout].
func (c *Client) WithdrawInvitation(ctx context.Context, id string) (Invitation, error) {
	return postChange[Invitation](ctx, c, "/v1/invitations/withdraw", InvitationRequest{ID: id})
}

// KeepInvitation lets an invitation that a restore has paused admit someone again.
func (c *Client) KeepInvitation(ctx context.Context, id string) (Invitation, error) {
	return post[Invitation](ctx, c, "/v1/invitations/keep", InvitationRequest{ID: id})
}

// InviteSource makes a space for one outside source and a fresh alias of this person, and the
// link that the source passes to `harborline source join`.
func (c *Client) InviteSource(ctx context.Context, req SourceRequest) (Invitation, error) {
	return post[Invitation](ctx, c, "/v1/sources", req)
}

// SafetyCode returns the code that this person shares with another.
func (c *Client) SafetyCode(ctx context.Context, who string) (SafetyCode, error) {
	return get[SafetyCode](ctx, c, "/v1/contacts/safety-code", params("who", who))
}

type (
	// InvitationState is [schema.InvitationState].
	InvitationState = schema.InvitationState
	// InviteRequest is [schema.InviteRequest].
	InviteRequest = schema.InviteRequest
	// Invitation is [schema.Invitation].
	Invitation = schema.Invitation
	// InvitationRequest is [schema.InvitationRequest].
	InvitationRequest = schema.InvitationRequest
	// SourceRequest is [schema.SourceRequest].
	SourceRequest = schema.SourceRequest
	// SafetyCode is [schema.SafetyCode].
	SafetyCode = schema.SafetyCode
)

// These constants are described in package [schema].
const (
	InvitationOpen      = schema.InvitationOpen
	InvitationWaiting   = schema.InvitationWaiting
	InvitationAdmitted  = schema.InvitationAdmitted
	InvitationUsed      = schema.InvitationUsed
	InvitationExpired   = schema.InvitationExpired
	InvitationWithdrawn = schema.InvitationWithdrawn
	InvitationFailed    = schema.InvitationFailed
	InvitationBarred    = schema.InvitationBarred
)
