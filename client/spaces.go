package client

import (
	"context"
	"time"
)

// PublicScope is the last part of the name of a space's public scope: SPACE/@public.
const PublicScope = "@public"

// Space is a space that this peer holds or is joining.
type Space struct {
	Space string `json:"space"`
	// Name is empty while it is unknown, and always on a host.
	Name   string   `json:"name,omitempty"`
	Link   string   `json:"link"`
	Owners []string `json:"owners"`
	// Hosts are device IDs. A space with none syncs only between devices that are online together.
	Hosts []string `json:"hosts"`
	// Level is this device's level on the space itself.
	Level Level `json:"level"`
}

// SpaceRequest describes a new space.
type SpaceRequest struct {
	Name string `json:"name"`
	// Hosts are the cards of community peers. Without any, the owner's device
	// picks hosts from the directory and replaces those that die.
	Hosts []string `json:"hosts,omitempty"`
	// NoHosts makes a space that lives only on its members' devices.
	NoHosts bool `json:"no_hosts,omitempty"`
	// Owners are further owners. Owners can never be added or removed later.
	Owners []string `json:"owners,omitempty"`
}

// CreateSpace makes a space owned by this person.
func (c *Client) CreateSpace(ctx context.Context, req SpaceRequest) (Space, error) {
	return post[Space](ctx, c, "/v1/spaces", req)
}

// Spaces lists the spaces by name.
func (c *Client) Spaces(ctx context.Context) ([]Space, error) {
	return get[[]Space](ctx, c, "/v1/spaces", nil)
}

// Scope is a space itself, one of its groups, or its public scope.
type Scope struct {
	Scope string `json:"scope"`
	Space string `json:"space"`
	// Parent is the nearest scope above that is not a closed group.
	Parent string `json:"parent,omitempty"`
	// Name is the scope's own name; empty if this device cannot read it.
	Name string `json:"name,omitempty"`
	// Path is SPACE/GROUP..., without closed groups, and with an ID in place of each unknown name.
	Path   string `json:"path"`
	Public bool   `json:"public,omitempty"`
	// Level is this device's level on the scope.
	Level Level `json:"level"`
}

// ScopeRequest picks a scope.
type ScopeRequest struct {
	Scope string `json:"scope"`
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

// RenameRequest gives a space or group a new name.
type RenameRequest struct {
	Scope string `json:"scope"`
	Name  string `json:"name"`
}

// Rename renames a space or group for all its readers. It takes an admin.
func (c *Client) Rename(ctx context.Context, scope, name string) (Scope, error) {
	return post[Scope](ctx, c, "/v1/scope/rename", RenameRequest{Scope: scope, Name: name})
}

// JoinRequest follows a link.
type JoinRequest struct {
	Link string `json:"link"`
	// Timeout bounds the wait for the space to arrive (default 10 s). The peer
	// keeps trying afterwards.
	Timeout Duration `json:"timeout,omitempty"`
	// NoWait returns as soon as the link is remembered.
	NoWait bool `json:"no_wait,omitempty"`
}

// Joined is the answer to following a link.
type Joined struct {
	// Waiting marks an accepted invitation that completes when the inviter's
	// device is next online. Until then the space is unknown.
	Waiting bool   `json:"waiting,omitempty"`
	Space   string `json:"space"`
	Name    string `json:"name,omitempty"`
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

// CancelJoinRequest picks a space that has not arrived.
type CancelJoinRequest struct {
	// Space is its link, its ID, or the first 8 or more digits of that.
	Space string `json:"space"`
}

// CancelJoin stops asking for a space that has not arrived. Joining again, or a new grant, starts afresh.
func (c *Client) CancelJoin(ctx context.Context, space string) error {
	return c.command(ctx, "/v1/join/cancel", CancelJoinRequest{Space: space})
}

// Host is a peer that stores and relays a space's ciphertext.
type Host struct {
	Person    string `json:"person"`
	Device    string `json:"device"`
	Address   string `json:"address,omitempty"`
	Connected bool   `json:"connected"`
	// LastSync is when this peer and the host last agreed about the space.
	LastSync time.Time `json:"last_sync,omitzero"`
}

// HostRequest picks a host of a space: by card to add one; by card, person ID
// or device ID to remove one.
type HostRequest struct {
	Space string `json:"space"`
	Host  string `json:"host"`
	// Waiting applies to a removal.
	Waiting
}

// Hosts lists a space's hosts.
func (c *Client) Hosts(ctx context.Context, space string) ([]Host, error) {
	return get[[]Host](ctx, c, "/v1/hosts", params("space", space))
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

// ReleaseRequest picks a space.
type ReleaseRequest struct {
	Space string `json:"space"`
}

// Release tells a restarted host to serve a space without first hearing from
// its other hosts. It is for operators who know that those are gone for good.
func (c *Client) Release(ctx context.Context, space string) error {
	return c.command(ctx, "/v1/hosts/release", ReleaseRequest{Space: space})
}
