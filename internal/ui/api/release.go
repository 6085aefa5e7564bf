package api

import (
	"context"
	"io"
	"net/http"

	"harborline/client"
	"harborline/internal/peer"
)

func releaseRoutes() []route {
	return []route{
		get("/v1/release", "What this peer knows of its cooperative's releases", nil,
			func(c *call) (client.Release, error) { return c.peer.Releases.Describe(), nil }),
		post("/v1/release/check", "Ask community peers for a later release",
			func(p *peer.Peer, ctx context.Context, _ client.Done) (client.Release, error) {
				return p.Releases.Check(ctx)
			}),
		post("/v1/release/trust", "Choose the key whose releases to hear of",
			func(p *peer.Peer, _ context.Context, req client.TrustRequest) (client.Release, error) {
				return p.Releases.Trust(req)
			}),
		post("/v1/release/install", "Fetch the latest release, and put it in the place of this program",
			func(p *peer.Peer, ctx context.Context, req client.InstallRequest) (client.Release, error) {
				return p.Releases.Install(ctx, req)
			}),
		post("/v1/release/offer", "Give a community peer a signed release to pass on",
			func(p *peer.Peer, _ context.Context, req client.OfferRequest) (client.Release, error) {
				return p.Releases.Offer(req)
			}),
		{
			method: http.MethodPost, path: "/v1/release/program", summary: "Give it one of that release's programs",
			params: []param{{"platform", "As the release names it, such as linux-amd64.", true}},
			in:     body{contentType: client.ContentBinary}, out: jsonBody[client.Release](),
			handle: func(c *call) error {
				got, err := c.peer.Releases.OfferProgram(c.query.Get("platform"), c.r.Body)
				_, _ = io.Copy(io.Discard, c.r.Body) // A caller that is still sending would miss the answer.
				return c.reply(got, err)
			},
		},
	}
}
