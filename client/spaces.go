package client

import (
	"context"

	"harborline/schema"
)

// CreateSpace makes a space owned by this person. An error of [CodeTimeout] comes with the result.
func (c *Client) CreateSpace(ctx context.Context, req SpaceRequest) (Space, error) {
	return postChange[Space](ctx, c, "/v1/spaces", req)
}

// Spaces lists the spaces by name.
func (c *Client) Spaces(ctx context.Context) ([]Space, error) {
	return get[[]Space](ctx, c, "/v1/spaces", nil)
}

// CreateGroup makes the group that the last part of scope names.
func (c *Client) CreateGroup(ctx context.Context, scope string) (Scope, error) {
	return postChange[Scope](ctx, c, "/v1/groups", ScopeRequest{Scope: scope})
}

// Scopes lists the scopes of a space, parents first; or of all spaces if space is empty.
// It leaves out the groups that are closed to this person.
func (c *Client) Scopes(ctx context.Context, space string) ([]Scope, error) {
	return get[[]Scope](ctx, c, "/v1/scopes", params("space", space))
}

// Resolve looks a scope up by name or ID.
func (c *Client) Resolve(ctx context.Context, scope string) (Scope, error) {
	return get[Scope](ctx, c, "/v1/scope", params("scope", scope))
}

// Rename renames a space or group for all its readers. It takes an admin.
func (c *Client) Rename(ctx context.Context, scope, name string) (Scope, error) {
	return post[Scope](ctx, c, "/v1/scope/rename", RenameRequest{Scope: scope, Name: name})
}

// Join accepts an invitation, or follows a grant that was passed by hand, and waits
// until the space has arrived. It is harmless if the space is already joined.
func (c *Client) Join(ctx context.Context, link string) (Joined, error) {
	return c.JoinWith(ctx, JoinRequest{Link: link})
}

// JoinWith is [Client.Join] with control over the wait.
func (c *Client) JoinWith(ctx context.Context, req JoinRequest) (Joined, error) {
	return post[Joined](ctx, c, "/v1/join", req)
}

// CancelJoin stops asking for a space that has not arrived. Joining again, or a new grant, starts afresh.
func (c *Client) CancelJoin(ctx context.Context, space string) error {
	return c.command(ctx, "/v1/join/cancel", CancelJoinRequest{Space: space})
}

// Hosts lists a space's hosts.
func (c *Client) Hosts(ctx context.Context, space string) ([]Host, error) {
	return get[[]Host](ctx, c, "/v1/hosts", params("space", space))
}

// Relays lists the community peers that a space's hosts may ask to pass live writes on. RemoveHost dismisses one.
func (c *Client) Relays(ctx context.Context, space string) ([]Host, error) {
	return get[[]Host](ctx, c, "/v1/relays", params("space", space))
}

// AddHost makes a community peer a host, and returns the hosts. It takes an owner.
func (c *Client) AddHost(ctx context.Context, space, card string) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts", HostRequest{Space: space, Host: card})
}

// RemoveHost dismisses a host, and returns the hosts. The dismissed peer keeps
// its copy until live holders confirm that they have everything. From then on
// the space's hosts are chosen by hand, until [Client.AutoHosts]. If the dismissal
// is not confirmed in time it stands, and the hosts come with an error of [CodeTimeout].
func (c *Client) RemoveHost(ctx context.Context, space, host string) ([]Host, error) {
	return c.RemoveHostWith(ctx, HostRequest{Space: space, Host: host})
}

// RemoveHostWith is [Client.RemoveHost] with control over the wait.
func (c *Client) RemoveHostWith(ctx context.Context, req HostRequest) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts/remove", req)
}

// AutoHosts has the owners' devices choose a space's hosts again, and returns the hosts.
func (c *Client) AutoHosts(ctx context.Context, space string) ([]Host, error) {
	return postChange[[]Host](ctx, c, "/v1/hosts/auto", ScopeRequest{Scope: space})
}

// Release tells a restarted host to serve a space without first hearing from
// its other hosts. It is for operators who know that those are gone for good.
func (c *Client) Release(ctx context.Context, space string) error {
	return c.ReleaseHosts(ctx, ReleaseRequest{Space: space})
}

// ReleaseHosts ends the wait of a space's restarted hosts, from an owner's device. They go on with this device's records and their own.
func (c *Client) ReleaseHosts(ctx context.Context, req ReleaseRequest) error {
	return c.command(ctx, "/v1/hosts/release", req)
}

type (
	// Space is [schema.Space].
	Space = schema.Space
	// SpaceRequest is [schema.SpaceRequest].
	SpaceRequest = schema.SpaceRequest
	// Scope is [schema.Scope].
	Scope = schema.Scope
	// GuestCopy is where a guest has, or had, a document.
	GuestCopy = schema.GuestCopy
	// ScopeRequest is [schema.ScopeRequest].
	ScopeRequest = schema.ScopeRequest
	// RenameRequest is [schema.RenameRequest].
	RenameRequest = schema.RenameRequest
	// JoinRequest is [schema.JoinRequest].
	JoinRequest = schema.JoinRequest
	// Joined is [schema.Joined].
	Joined = schema.Joined
	// CancelJoinRequest is [schema.CancelJoinRequest].
	CancelJoinRequest = schema.CancelJoinRequest
	// Host is [schema.Host].
	Host = schema.Host
	// HostRequest is [schema.HostRequest].
	HostRequest = schema.HostRequest
	// ReleaseRequest is [schema.ReleaseRequest].
	ReleaseRequest = schema.ReleaseRequest
)

// These constants are described in package [schema].
const (
	PublicScope = schema.PublicScope
)
