package api

import (
	"context"
	"net/http"

	"harborline/client"
	"harborline/internal/app/local/unsaved"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/peer"
)

func unsavedRoutes() []route {
	return []route{
		get("/v1/unsaved", "List the work that was unsent when access was lost", nil,
			func(c *call) ([]client.UnsavedFile, error) { return unsaved.In(c.peer.Home()).List() }),
		{
			method: http.MethodGet, path: "/v1/unsaved/content", summary: "Read a file of that work",
			params: []param{{"name", "Its name in the list.", true}},
			out:    body{contentType: client.ContentBinary},
			handle: func(c *call) error {
				file, err := unsaved.In(c.peer.Home()).Open(c.query.Get("name"))
				if err != nil {
					return err
				}
				defer file.Close()
				return c.sendContent(&locate.Content{ReadSeeker: file, Size: file.Size()})
			},
		},
		command("/v1/unsaved/discard", "Delete a file of that work", func(p *peer.Peer, _ context.Context, req client.UnsavedRequest) error {
			return unsaved.In(p.Home()).Discard(req.Name)
		}),
	}
}
