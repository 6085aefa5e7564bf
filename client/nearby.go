package client

import (
	"context"

	"harborline/schema"
)

// Nearby lists the local networks, and the colleagues who have been found on them.
func (c *Client) Nearby(ctx context.Context) (Nearby, error) {
	return get[Nearby](ctx, c, "/v1/nearby", nil)
}

// ApproveNetwork allows beacons on a network while the hosts are out of reach, or takes that back.
func (c *Client) ApproveNetwork(ctx context.Context, req ApproveNetworkRequest) (Nearby, error) {
	return post[Nearby](ctx, c, "/v1/nearby/approve", req)
}

// NearbyCode returns what a colleague enters to find this device where beacons do not pass.
func (c *Client) NearbyCode(ctx context.Context) (NearbyCode, error) {
	return get[NearbyCode](ctx, c, "/v1/nearby/code", nil)
}

// ConnectNearby finds a colleague's device by its code.
func (c *Client) ConnectNearby(ctx context.Context, code NearbyCode) (Nearby, error) {
	return post[Nearby](ctx, c, "/v1/nearby/connect", code)
}

type (
	// Nearby is [schema.Nearby].
	Nearby = schema.Nearby
	// LocalNetwork is [schema.LocalNetwork].
	LocalNetwork = schema.LocalNetwork
	// NearbyDevice is [schema.NearbyDevice].
	NearbyDevice = schema.NearbyDevice
	// ApproveNetworkRequest is [schema.ApproveNetworkRequest].
	ApproveNetworkRequest = schema.ApproveNetworkRequest
	// NearbyCode is [schema.NearbyCode].
	NearbyCode = schema.NearbyCode
)

// These constants are described in package [schema].
const (
	BeaconCost = schema.BeaconCost
)
