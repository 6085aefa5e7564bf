package client

import (
	"context"

	"harborline/schema"
)

// Lease returns a space's lease. Every member can see it.
func (c *Client) Lease(ctx context.Context, space string) (Lease, error) {
	return get[Lease](ctx, c, "/v1/lease", params("space", space))
}

// SetLease changes a space's lease, and waits until that is confirmed. It takes an owner.
// An error of [CodeTimeout] comes with the result, and means that the change stands.
func (c *Client) SetLease(ctx context.Context, req LeaseRequest) (Lease, error) {
	return postChange[Lease](ctx, c, "/v1/lease", req)
}

// ReplaceHosts abandons the hosts that do not answer, if they are half or more, and returns the new ones that it picks. It takes an owner's recovery secret.
func (c *Client) ReplaceHosts(ctx context.Context, req ReplaceHostsRequest) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts/replace", req)
}

// AbandonHosts dismisses hosts without their majority's word, and returns those that are left. It takes an owner's recovery secret.
func (c *Client) AbandonHosts(ctx context.Context, req AbandonRequest) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts/abandon", req)
}

type (
	// Lease is [schema.Lease].
	Lease = schema.Lease
	// LeaseRequest is [schema.LeaseRequest].
	LeaseRequest = schema.LeaseRequest
	// ReplaceHostsRequest is [schema.ReplaceHostsRequest].
	ReplaceHostsRequest = schema.ReplaceHostsRequest
	// AbandonRequest is [schema.AbandonRequest].
	AbandonRequest = schema.AbandonRequest
)

// These constants are described in package [schema].
const (
	AbandonCost = schema.AbandonCost
)
