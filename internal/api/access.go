package api

import (
	"net/http"

	"harborline/client"
	"harborline/internal/peer"
)

const contentText = "text/plain"

func accessRoutes() []route {
	return []route{
		post("/v1/grants", "Grant access", (*peer.Peer).Grant),
		post("/v1/revoke", "Revoke access, or preview that", (*peer.Peer).Revoke),
		get("/v1/can", "Say whether a person has a level, and why",
			[]param{{"who", "A contact's name, a person ID, a card, or me.", true}, {"level", "hold, read, write or admin.", true}, targetParam},
			func(c *call) (client.Answer, error) {
				return c.peer.Can(c.ctx, c.query.Get("who"), client.Level(c.query.Get("level")), c.query.Get("target"))
			}),
		get("/v1/who", "List everyone with access", []param{targetParam},
			func(c *call) ([]client.Access, error) { return c.peer.Who(c.ctx, c.query.Get("target")) }),
		get("/v1/members", "List everyone with access, and then those who are only in groups inside", []param{targetParam},
			func(c *call) ([]client.Access, error) { return c.peer.Members(c.ctx, c.query.Get("target")) }),
		get("/v1/graph", "The delegation graph", []param{targetParam},
			func(c *call) (client.Graph, error) { return c.peer.Graph(c.ctx, c.query.Get("target")) }),
		get("/v1/late-cuts", "List cuts signed by someone who has been cut", []param{spaceParam},
			func(c *call) ([]client.LateCut, error) { return c.peer.LateCuts(c.query.Get("space")) }),
		post("/v1/reissue", "Grant again what late cuts took", (*peer.Peer).Reissue),
		{
			method: http.MethodGet, path: "/v1/records", summary: "Export a space's authority records, one on each line",
			params: []param{spaceParam}, out: body{contentType: contentText},
			handle: func(c *call) error {
				c.w.Header().Set("Content-Type", contentText)
				return c.peer.ExportRecords(c.ctx, c.query.Get("space"), c.w)
			},
		},
		{
			method: http.MethodPost, path: "/v1/records", summary: "Import authority records, in any order",
			in: body{contentType: contentText}, out: jsonBody[client.RecordsImported](),
			handle: func(c *call) error { return c.reply(c.peer.ImportRecords(c.ctx, c.r.Body)) },
		},
	}
}
