package client

import (
	"context"
	"io"
	"net/http"

	"harborline/schema"
)

// Status reports on every space.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return get[Status](ctx, c, "/v1/status", nil)
}

// Health asks whether the peer is up. A peer that cannot write to its disk answers with an error.
func (c *Client) Health(ctx context.Context) (Health, error) {
	return get[Health](ctx, c, "/healthz", nil)
}

// Sync returns once everything that the peer has received is durable on its disk.
func (c *Client) Sync(ctx context.Context) error {
	return c.command(ctx, "/v1/sync", Done{})
}

// Blobs lists the hashes of all the blobs that the peer holds.
func (c *Client) Blobs(ctx context.Context) ([]string, error) {
	return get[[]string](ctx, c, "/v1/blobs", nil)
}

// Fetch returns a blob's ciphertext. A blob that is absent and one that is
// forbidden give the same error, of [CodeNotFound].
func (c *Client) Fetch(ctx context.Context, req FetchRequest) ([]byte, error) {
	resp, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/blob", query: params("blob", req.Blob, "from", req.From, "resource", req.Resource)})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// Verify rehashes the store and repairs it from peers.
func (c *Client) Verify(ctx context.Context) (Verified, error) {
	return post[Verified](ctx, c, "/v1/verify", Done{})
}

// GiveUpLostRecords opens the spaces that wait for access records which the disk has lost. It is for when
// no peer has those, and undoes the grants and removals that build on them.
func (c *Client) GiveUpLostRecords(ctx context.Context) error {
	return c.command(ctx, "/v1/verify/give-up", Done{})
}

// AcceptLoss goes on without what the disk has lost of the record of downloads and synced files. The guard
// then stops asking about every file, and no longer knows those that were in the damaged part.
func (c *Client) AcceptLoss(ctx context.Context) error {
	return c.command(ctx, "/v1/verify/accept-loss", Done{})
}

// Settings returns the current settings.
func (c *Client) Settings(ctx context.Context) (Settings, error) {
	return get[Settings](ctx, c, "/v1/settings", nil)
}

// SetSettings replaces the settings, and returns them as stored.
func (c *Client) SetSettings(ctx context.Context, s Settings) (Settings, error) {
	return post[Settings](ctx, c, "/v1/settings", s)
}

type (
	// SyncState is [schema.SyncState].
	SyncState = schema.SyncState
	// Status is [schema.Status].
	Status = schema.Status
	// SpaceStatus is [schema.SpaceStatus].
	SpaceStatus = schema.SpaceStatus
	// LockedScope is [schema.LockedScope].
	LockedScope = schema.LockedScope
	// PeerStatus is [schema.PeerStatus].
	PeerStatus = schema.PeerStatus
	// Health is [schema.Health].
	Health = schema.Health
	// FetchRequest is [schema.FetchRequest].
	FetchRequest = schema.FetchRequest
	// Verified is [schema.Verified].
	Verified = schema.Verified
	// Settings is [schema.Settings].
	Settings = schema.Settings
	// Policy is [schema.Policy].
	Policy = schema.Policy
)

// These constants are described in package [schema].
const (
	InSync    = schema.InSync
	Comparing = schema.Comparing
	Behind    = schema.Behind
	Offline   = schema.Offline
	Standby   = schema.Standby
)
