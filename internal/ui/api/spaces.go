package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func spaceRoutes() []route {
	return []route{
		getList("/v1/spaces", "List the spaces", nil, func(s client.Space) string { return s.Space }, "space",
			func(c *call) ([]client.Space, error) { return c.peer.Spaces(), nil }),
		change("/v1/spaces", "Create a space", func(p *peer.Peer, ctx context.Context, req client.SpaceRequest) (client.Space, error) {
			return p.Spaces.Create(ctx, req)
		}),
		change("/v1/groups", "Create a group", func(p *peer.Peer, ctx context.Context, req client.ScopeRequest) (client.Scope, error) {
			return p.Spaces.CreateGroup(ctx, req)
		}),
		getList("/v1/scopes", "List the scopes of a space", []param{spaceParam.optional("Default: every space.")},
			func(s client.Scope) string { return s.Scope }, "scope",
			func(c *call) ([]client.Scope, error) { return c.peer.Scopes(c.query.Get("space")) }),
		get("/v1/scope", "Look a scope up", []param{scopeParam},
			func(c *call) (client.Scope, error) { return c.peer.Names.Describe(c.query.Get("scope")) }),
		post("/v1/scope/rename", "Rename a space or group", func(p *peer.Peer, ctx context.Context, req client.RenameRequest) (client.Scope, error) {
			return p.Spaces.Rename(ctx, req)
		}),
		post("/v1/join", "Follow a link", func(p *peer.Peer, ctx context.Context, req client.JoinRequest) (client.Joined, error) {
			return p.Invitations.Join(ctx, req)
		}),
		command("/v1/join/cancel", "Stop asking for a space that has not arrived", func(p *peer.Peer, ctx context.Context, req client.CancelJoinRequest) error {
			return p.CancelJoin(ctx, req)
		}),
		get("/v1/hosts", "List a space's hosts", []param{spaceParam},
			func(c *call) ([]client.Host, error) { return c.peer.Hosting.List(c.query.Get("space")) }),
		get("/v1/relays", "List a space's relays", []param{spaceParam},
			func(c *call) ([]client.Host, error) { return c.peer.Hosting.Relays(c.query.Get("space")) }),
		change("/v1/hosts", "Add a host", func(p *peer.Peer, ctx context.Context, req client.HostRequest) ([]client.Host, error) {
			return p.Hosting.Add(ctx, req)
		}),
		change("/v1/hosts/remove", "Dismiss a host", func(p *peer.Peer, ctx context.Context, req client.HostRequest) ([]client.Host, error) {
			return p.Hosting.Remove(ctx, req)
		}),
		change("/v1/hosts/auto", "Have the owners' devices choose the hosts again", func(p *peer.Peer, ctx context.Context, req client.ScopeRequest) ([]client.Host, error) {
			return p.Hosting.Auto(ctx, req)
		}),
		change("/v1/hosts/replace", "Give up the hosts that do not answer, and pick new ones", func(p *peer.Peer, ctx context.Context, req client.ReplaceHostsRequest) ([]client.Host, error) {
			return p.Hosting.Replace(ctx, req)
		}),
		change("/v1/hosts/abandon", "Give up hosts that are gone for good", func(p *peer.Peer, ctx context.Context, req client.AbandonRequest) ([]client.Host, error) {
			return p.Hosting.Abandon(ctx, req)
		}),
		get("/v1/lease", "How long a peer that is cut off goes on serving", []param{spaceParam},
			func(c *call) (client.Lease, error) { return c.peer.Access.Lease(c.query.Get("space")) }),
		change("/v1/lease", "Set a space's lease", func(p *peer.Peer, ctx context.Context, req client.LeaseRequest) (client.Lease, error) {
			return p.Access.SetLease(ctx, req)
		}),
		command("/v1/hosts/release", "Serve a space whose other hosts are gone for good", func(p *peer.Peer, ctx context.Context, req client.ReleaseRequest) error {
			return p.Hosting.Release(ctx, req)
		}),
	}
}
