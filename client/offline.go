package client

import (
	"context"

	"harborline/schema"
)

// Readiness says whether a space is prepared for a shutdown, and what its devices still lack.
func (c *Client) Readiness(ctx context.Context, space string) (Readiness, error) {
	return get[Readiness](ctx, c, "/v1/offline", params("space", space))
}

// Prepare makes a space ready for a shutdown, or ends that, and waits until the change is confirmed.
// An error of [CodeTimeout] comes with the result, and means that the change stands.
func (c *Client) Prepare(ctx context.Context, req PrepareRequest) (Readiness, error) {
	return postChange[Readiness](ctx, c, "/v1/offline", req)
}

type (
	// PrepareRequest is [schema.PrepareRequest].
	PrepareRequest = schema.PrepareRequest
	// Readiness is [schema.Readiness].
	Readiness = schema.Readiness
	// DeviceReadiness is [schema.DeviceReadiness].
	DeviceReadiness = schema.DeviceReadiness
	// Lack is [schema.Lack].
	Lack = schema.Lack
	// Obstacle is [schema.Obstacle].
	Obstacle = schema.Obstacle
)

// These constants are described in package [schema].
const (
	DefaultOfflineDays = schema.DefaultOfflineDays
	MaxOfflineDays     = schema.MaxOfflineDays
	OfflineCost        = schema.OfflineCost
	LacksLease         = schema.LacksLease
	LacksKeys          = schema.LacksKeys
	LacksContent       = schema.LacksContent
	NoInternet         = schema.NoInternet
	HostsOutOfReach    = schema.HostsOutOfReach
	HostsFull          = schema.HostsFull
	UpgradeNeeded      = schema.UpgradeNeeded
)
