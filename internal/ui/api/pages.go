package api

import (
	"context"

	"harborline/client"
	"harborline/internal/app/documents/redactpages"
	"harborline/internal/peer"
)

func pageRoutes() []route {
	return []route{
		post("/v1/pages/find", "Find where names stand on the pages of a PDF or a scan", func(p *peer.Peer, ctx context.Context, req client.FindOnPagesRequest) (client.FoundOnPages, error) {
			return redactpages.Service{Documents: p.Documents}.Find(ctx, req)
		}),
		post("/v1/pages/redact", "Make a new PDF of pictures of its pages, with boxes blacked out", func(p *peer.Peer, ctx context.Context, req client.RedactPagesRequest) (client.Written, error) {
			w, err := redactpages.Service{Documents: p.Documents}.Redact(ctx, req)
			if client.CodeOf(err) == client.CodeTimeout && w.Version != "" { // The answer has the state that was reached.
				err = nil
			}
			return w, err
		}),
	}
}
