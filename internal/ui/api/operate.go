package api

import (
	"bufio"
	"context"
	_ "embed" // for the OpenAPI description
	"encoding/hex"
	"net/http"

	"harborline/client"
	"harborline/internal/peer"
)

//go:embed openapi.json
var openAPI []byte

func operatorRoutes() []route {
	return []route{
		get("/v1/status", "The state of every space", nil,
			func(c *call) (client.Status, error) { return c.peer.Status(c.ctx), nil }),
		command("/v1/sync", "Make everything received durable",
			func(p *peer.Peer, ctx context.Context, _ client.Done) error { return peer.Combined{Peer: p}.Sync(ctx) }),
		post("/v1/verify", "Rehash the store and repair it from peers",
			func(p *peer.Peer, ctx context.Context, _ client.Done) (client.Verified, error) {
				return peer.Combined{Peer: p}.Verify(ctx)
			}),
		command("/v1/verify/give-up", "Open the spaces that wait for lost access records, without those",
			func(p *peer.Peer, ctx context.Context, _ client.Done) error {
				return peer.Combined{Peer: p}.GiveUpLostRecords(ctx)
			}),
		command("/v1/verify/accept-loss", "Go on without what the disk has lost of the store, and of the record of downloads and synced files",
			func(p *peer.Peer, _ context.Context, _ client.Done) error { return p.AcceptLoss() }),
		get("/v1/settings", "The settings", nil,
			func(c *call) (client.Settings, error) { return c.peer.Operator.Settings(), nil }),
		post("/v1/settings", "Replace the settings", func(p *peer.Peer, ctx context.Context, req client.Settings) (client.Settings, error) {
			return p.Operator.SetSettings(ctx, req)
		}),
		get("/v1/drain", "How far a community peer has got with emptying itself", nil,
			func(c *call) (client.Drain, error) { return c.peer.Drain.Progress(c.ctx), nil }),
		post("/v1/drain", "Move every space off a community peer, or stop that",
			func(p *peer.Peer, ctx context.Context, req client.DrainRequest) (client.Drain, error) {
				return p.Drain.Set(ctx, req)
			}),
		get("/v1/hosted", "The spaces that a community peer stores, largest first", nil,
			func(c *call) (client.Hosted, error) { return c.peer.Operator.Hosted() }),
		change("/v1/hosted/drop", "Have a community peer give up a space, or stop serving a public page",
			func(p *peer.Peer, ctx context.Context, req client.DropRequest) (client.Dropped, error) {
				return p.Operator.Drop(ctx, req)
			}),
		get("/v1/network", "The community peers that this peer knows of",
			[]param{{"health", "true: on a community peer or a keeper's device, add what each says of itself.", false}},
			func(c *call) (client.Network, error) {
				var err error
				if c.flag(&err, "health") {
					return c.peer.NetworkHealth(c.ctx)
				}
				return c.peer.Network.Describe(), err
			}),
		post("/v1/network/admit", "Make another community peer a member of the network",
			func(p *peer.Peer, ctx context.Context, req client.AdmitRequest) (client.NetworkPeer, error) {
				return p.Network.Admit(ctx, req)
			}),
		post("/v1/network/expel", "Sign for putting a member out of the network",
			func(p *peer.Peer, ctx context.Context, req client.ExpelRequest) (expelled client.NetworkPeer, err error) {
				err = p.Home().WithSpareRoom(func() error {
					expelled, err = p.Network.Expel(ctx, req)
					return err
				})
				return expelled, err
			}),
		post("/v1/network/write-off", "Sign that a provider is gone for good",
			func(p *peer.Peer, ctx context.Context, req client.WriteOffRequest) ([]client.NetworkPeer, error) {
				return p.Network.WriteOff(ctx, req)
			}),
		post("/v1/network/policy", "Choose whether community peers need admitting",
			func(p *peer.Peer, ctx context.Context, req client.NetworkPolicy) (client.Network, error) {
				return p.Network.SetPolicy(ctx, req)
			}),
		{
			method: http.MethodGet, path: "/v1/blobs", summary: "List the hashes of all blobs held",
			out: jsonBody[[]string](), handle: listBlobs,
		},
		{
			method: http.MethodGet, path: "/v1/blob", summary: "Ask one peer for one blob's ciphertext",
			params: []param{
				{"blob", "The blob's hash.", true},
				{"from", "The peer's card or device ID.", true},
				{"resource", "The document that the blob is said to belong to.", false},
			},
			out: body{contentType: client.ContentBinary},
			handle: func(c *call) error {
				blob, err := c.peer.Fetch(c.ctx, client.FetchRequest{Blob: c.query.Get("blob"), From: c.query.Get("from"), Resource: c.query.Get("resource")})
				if err == nil {
					c.sendBytes(client.ContentBinary, blob)
				}
				return err
			},
		},
		{
			method: http.MethodGet, path: "/v1/openapi.json", summary: "This description",
			out: body{contentType: client.ContentJSON},
			handle: func(c *call) error {
				c.sendBytes(client.ContentJSON, openAPI)
				return nil
			},
		},
	}
}

func (c *call) sendBytes(contentType string, data []byte) {
	c.w.Header().Set("Content-Type", contentType)
	_, _ = c.w.Write(data) // fails only if the caller has gone
}

// listBlobs writes the array piece by piece, because a host holds millions.
func listBlobs(c *call) error {
	blobs, err := c.peer.Blobs()
	if err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", client.ContentJSON)
	w := bufio.NewWriterSize(c.w, 64<<10)
	_ = w.WriteByte('[')
	for i, blob := range blobs {
		text := w.AvailableBuffer()
		if i > 0 {
			text = append(text, ',')
		}
		_, _ = w.Write(append(hex.AppendEncode(append(text, '"'), blob[:]), '"'))
	}
	_, _ = w.WriteString("]\n")
	_ = w.Flush() // fails only if the caller has gone
	return nil
}
