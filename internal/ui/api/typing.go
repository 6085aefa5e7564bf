package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func typingRoutes() []route {
	return []route{
		post("/v1/typing/save", "Write a version with an editor's edits", func(p *peer.Peer, ctx context.Context, req client.TypedSave) (client.Written, error) {
			return p.Documents.SaveTyped(ctx, req)
		}),
		post("/v1/typing/updates", "The edits that an editor lacks", func(p *peer.Peer, ctx context.Context, req client.TypedRequest) (client.Typed, error) {
			return p.Documents.Typed(ctx, req)
		}),
	}
}
