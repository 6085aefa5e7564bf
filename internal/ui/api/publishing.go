package api

import (
	"context"
	"net"
	"net/http"
	"slices"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/internal/ui/gateway"
)

func publishingRoutes() []route {
	return []route{
		post("/v1/publications", "Make or update the public copy of a document", func(p *peer.Peer, ctx context.Context, req client.PublishRequest) (client.Published, error) {
			return p.Publishing.Publish(ctx, req)
		}),
		get("/v1/publications", "List public documents, with their links", []param{{"space", "Default: every space.", false}},
			func(c *call) ([]client.Publication, error) { return c.peer.Publications(c.query.Get("space")) }),
		get("/v1/publication", "The public copy of a document", docParams,
			func(c *call) (client.Publication, error) { return c.peer.Publishing.PublicCopy(c.doc()) }),
		{
			method: http.MethodGet, path: "/v1/publication/preview", summary: "The bytes that publishing a version would give the public; supports Range",
			params: with(docParams, versionParam), out: body{contentType: client.ContentBinary},
			handle: servePreview,
		},
		post("/v1/publications/withdraw", "Take a public document back", func(p *peer.Peer, ctx context.Context, req client.WithdrawRequest) (client.Written, error) {
			return p.Publishing.Withdraw(ctx, req)
		}),
		post("/v1/following", "Fetch a public document now, and keep the copy current", func(p *peer.Peer, ctx context.Context, req client.FollowRequest) (client.Followed, error) {
			return p.Following.Follow(ctx, req)
		}),
		get("/v1/following", "List the followed documents", nil,
			func(c *call) ([]client.Followed, error) { return c.peer.Following.List(), nil }),
		command("/v1/following/stop", "Forget a followed document", func(p *peer.Peer, ctx context.Context, req client.FollowRequest) error {
			return p.Following.Unfollow(ctx, req)
		}),
		{
			method: http.MethodGet, path: "/v1/following/content", summary: "The bytes of a followed document; supports Range",
			params: []param{{"resource", "Its resource ID.", true}}, out: body{contentType: client.ContentBinary},
			handle: serveFollowed,
		},
	}
}

func servePreview(c *call) error {
	content, err := c.peer.Documents.PreviewPublic(c.ctx, c.doc(), c.query.Get("version"))
	if err != nil {
		return err
	}
	return c.sendContent(content)
}

func serveFollowed(c *call) error {
	content, err := c.peer.Following.Get(c.ctx, c.query.Get("resource"))
	if err != nil {
		return err
	}
	defer content.Close()
	if slices.ContainsFunc(c.peer.Following.List(), func(f client.Followed) bool { return f.Resource == content.Resource && f.Stale }) {
		c.mark(client.Freshness{Reason: "no host has confirmed this version"})
	}
	return c.sendContent(&content.Content)
}

// startGateway serves public documents over HTTP, if the operator has turned that on.
func (s *Server) startGateway(ctx context.Context, p *peer.Peer) error {
	if p.GatewayAddress() == "" {
		return nil
	}
	tcp, err := net.Listen("tcp", p.GatewayAddress())
	if err != nil {
		return client.Errorf(client.CodeUnavailable, "cannot serve the gateway: %v", err).
			WithHint("pass another address with --gateway, or `--gateway off`")
	}
	var elsewhere gateway.Source
	if p.IsGatewayForAll() {
		elsewhere = func(ctx context.Context, resource item.ResourceID) (*gateway.File, error) {
			if p.HasDropped(resource) {
				return nil, nil
			}
			visit, err := p.Following.Visit(ctx, resource)
			if client.CodeOf(err) == client.CodeNotFound {
				return nil, nil
			}
			return &gateway.File{ReadSeeker: visit, Path: visit.Path, Version: visit.Version.String()}, err
		}
	}
	s.start(ctx, gateway.Limit(tcp), gateway.New(p.Window(), elsewhere))
	return nil
}
