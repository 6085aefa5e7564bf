package client

import "context"

// Lease is how long a peer that is cut off from most of a space's hosts goes on serving its
// content. So it is also how long after a confirmed revocation any honest peer may still serve.
type Lease struct {
	// Seconds is 0 if there is no lease: a peer that is cut off then serves until it hears better.
	Seconds int `json:"seconds"`
	// Confirmation is set in the answer to a change.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// LeaseRequest sets a space's lease. Set either Length or None.
type LeaseRequest struct {
	Space  string   `json:"space"`
	Length Duration `json:"length,omitempty"`
	None   bool     `json:"none,omitempty"`
	Waiting
}

// Lease returns a space's lease. Every member can see it.
func (c *Client) Lease(ctx context.Context, space string) (Lease, error) {
	return get[Lease](ctx, c, "/v1/lease", params("space", space))
}

// SetLease changes a space's lease, and waits until that is confirmed. It takes an owner.
// An error of [CodeTimeout] comes with the result, and means that the change stands.
func (c *Client) SetLease(ctx context.Context, req LeaseRequest) (Lease, error) {
	return postChange[Lease](ctx, c, "/v1/lease", req)
}

// AbandonCost says what an owner gives up by abandoning hosts.
const AbandonCost = "A revocation that only those hosts had is forgotten. " +
	"If they are in fact running where you cannot reach them, they can go on serving the people whom you remove from now on."

// AbandonRequest gives up hosts that are gone for good, when too few are left to confirm their removal.
type AbandonRequest struct {
	Space string `json:"space"`
	// Hosts are named as for [Client.RemoveHost]. It is empty if they have been removed already.
	Hosts []string `json:"hosts,omitempty"`
	// AcceptCost must be set: the owner has read [AbandonCost].
	AcceptCost bool `json:"accept_cost"`
	// Recovery is the owner's recovery secret, or the text of its file. The peer does not keep it.
	Recovery string `json:"recovery,omitempty"`
}

// AbandonHosts dismisses hosts without their majority's word, and returns those that are left. It takes an owner's recovery secret.
func (c *Client) AbandonHosts(ctx context.Context, req AbandonRequest) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts/abandon", req)
}
