package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func erasingRoutes() []route {
	return []route{
		change("/v1/erase", "Destroy a document or one version on every peer", func(p *peer.Peer, ctx context.Context, req client.EraseRequest) (client.Erased, error) {
			return p.Erasing.Erase(ctx, req)
		}),
		change("/v1/redact", "List the places of a story that have some words, or take the words out of them", func(p *peer.Peer, ctx context.Context, req client.RedactRequest) (client.Redaction, error) {
			return p.Redacting.Redact(ctx, req)
		}),
		change("/v1/scopes/delete", "Destroy all that is in a space or group on every peer", func(p *peer.Peer, ctx context.Context, req client.DeleteScopeRequest) (client.Erased, error) {
			return peer.Combined{Peer: p}.DeleteScope(ctx, req)
		}),
		get("/v1/retention", "How long a space keeps earlier versions", []param{spaceParam},
			func(c *call) (client.Retention, error) { return c.peer.Retention.Limit(c.query.Get("space")) }),
		post("/v1/retention", "Limit how long a space keeps earlier versions", func(p *peer.Peer, ctx context.Context, req client.Retention) (client.Retention, error) {
			return p.Retention.SetLimit(ctx, req)
		}),
		get("/v1/erasures", "List this person's erasures, and who has yet to carry each out", []param{spaceParam},
			func(c *call) ([]client.ListedErasure, error) { return c.peer.Erasing.List(c.query.Get("space")) }),
	}
}
