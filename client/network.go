package client

import (
	"context"
	"net/url"

	"harborline/schema"
)

type (
	// Network is the community peers that a peer knows of.
	Network = schema.Network
	// NetworkPeer is one community peer.
	NetworkPeer = schema.NetworkPeer
	// ExpelRequest names a member to put out of the network.
	ExpelRequest = schema.ExpelRequest
	// Provider says what the loss of one provider would do.
	Provider = schema.Provider
	// ReleaseCount says how many run one version.
	ReleaseCount = schema.ReleaseCount
	// WriteOffRequest names a provider that is gone for good.
	WriteOffRequest = schema.WriteOffRequest
	// PeerHealth is how a community peer stands.
	PeerHealth = schema.PeerHealth
	// NetworkPeerState says whether a community peer answers.
	NetworkPeerState = schema.NetworkPeerState
	// Hosted is what a community peer stores for others.
	Hosted = schema.Hosted
	// HostedSpace is one of those spaces.
	HostedSpace = schema.HostedSpace
	// DropRequest has a community peer stop hosting a space, or serving one public page.
	DropRequest = schema.DropRequest
	// Dropped says what was dropped.
	Dropped = schema.Dropped
	// AdmitRequest makes a community peer a member of the network.
	AdmitRequest = schema.AdmitRequest
	// NetworkPolicy says whom a community peer takes into its directory.
	NetworkPolicy = schema.NetworkPolicy
)

// The states of a community peer.
const (
	PeerUp         = schema.PeerUp
	PeerDown       = schema.PeerDown
	PeerExpelled   = schema.PeerExpelled
	PeerWrittenOff = schema.PeerWrittenOff
	PeerAdmitted   = schema.PeerAdmitted
)

// Network lists the community peers that this peer knows of.
func (c *Client) Network(ctx context.Context) (Network, error) {
	return get[Network](ctx, c, "/v1/network", nil)
}

// NetworkHealth is [Client.Network] with what each peer says of itself. Only a community peer is told.
func (c *Client) NetworkHealth(ctx context.Context) (Network, error) {
	return get[Network](ctx, c, "/v1/network", url.Values{"health": {"true"}})
}

// AdmitPeer makes the community peer on a card a member of this community peer's network.
func (c *Client) AdmitPeer(ctx context.Context, card string) (NetworkPeer, error) {
	return post[NetworkPeer](ctx, c, "/v1/network/admit", AdmitRequest{Card: card})
}

// ExpelPeer signs for putting a member out of the network. That takes two members' operators.
func (c *Client) ExpelPeer(ctx context.Context, peer string) (NetworkPeer, error) {
	return post[NetworkPeer](ctx, c, "/v1/network/expel", ExpelRequest{Peer: peer})
}

// WriteOff signs that those of a provider's peers which are down are gone for good, and returns them. That takes two members' operators.
func (c *Client) WriteOff(ctx context.Context, provider string) ([]NetworkPeer, error) {
	return post[[]NetworkPeer](ctx, c, "/v1/network/write-off", WriteOffRequest{Provider: provider})
}

// SetNetworkPolicy chooses whether this community peer takes in only those that a member has admitted.
func (c *Client) SetNetworkPolicy(ctx context.Context, policy NetworkPolicy) (Network, error) {
	return post[Network](ctx, c, "/v1/network/policy", policy)
}

// Hosted lists the spaces that this community peer stores, largest first.
func (c *Client) Hosted(ctx context.Context) (Hosted, error) {
	return get[Hosted](ctx, c, "/v1/hosted", nil)
}

// Drop has this community peer give up a space, or stop serving a public page. An error of [CodeTimeout] comes with the result.
func (c *Client) Drop(ctx context.Context, req DropRequest) (Dropped, error) {
	return postChange[Dropped](ctx, c, "/v1/hosted/drop", req)
}
