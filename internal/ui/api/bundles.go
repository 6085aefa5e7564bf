package api

import (
	"bufio"
	"io"
	"net/http"

	"harborline/client"
)

func bundleRoutes() []route {
	return []route{
		{
			method: http.MethodGet, path: "/v1/bundle", summary: "Export all of a space that one person may hold, sealed to their devices",
			params: []param{spaceParam, {"who", "A contact, a member's name, a card or a person ID.", true}},
			out:    body{contentType: client.ContentBinary},
			handle: exportBundle,
		},
		{
			method: http.MethodPost, path: "/v1/bundle", summary: "Import a bundle that was made for this device",
			in: body{contentType: client.ContentBinary}, out: jsonBody[client.BundleImported](),
			handle: func(c *call) error {
				got, err := c.peer.Bundles().Import(c.ctx, c.r.Body)
				_, _ = io.Copy(io.Discard, c.r.Body) // Other devices' sections may follow, and a caller that is still sending would miss the answer.
				return c.reply(got, err)
			},
		},
	}
}

func exportBundle(c *call) error {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(c.peer.Bundles().Export(c.ctx, client.BundleRequest{Space: c.query.Get("space"), Who: c.query.Get("who")}, w))
	}()
	made := bufio.NewReader(r)
	if _, err := made.Peek(1); err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", client.ContentBinary)
	if _, err := made.WriteTo(c.w); err != nil {
		panic(http.ErrAbortHandler) // so that the caller's read fails
	}
	return nil
}
