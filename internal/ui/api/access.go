package api

import (
	"context"
	"iter"
	"net/http"

	"harborline/client"
	"harborline/internal/base/memshare"
	"harborline/internal/peer"
)

const contentText = "text/plain"

func accessRoutes() []route {
	return []route{
		change("/v1/grants", "Grant access", func(p *peer.Peer, ctx context.Context, req client.GrantRequest) (client.Granted, error) {
			return p.Access.Grant(ctx, req)
		}),
		change("/v1/revoke", "Revoke access, or preview that", func(p *peer.Peer, ctx context.Context, req client.RevokeRequest) (client.Revocation, error) {
			return peer.Combined{Peer: p}.Revoke(ctx, req)
		}),
		get("/v1/can", "Say whether a person has a level, and why",
			[]param{{"who", "A contact's name, a person ID, a card, or me.", true}, {"level", "hold, read, comment, write or admin.", true}, targetParam},
			func(c *call) (client.Answer, error) {
				answer, err := c.peer.Access.Can(c.ctx, c.query.Get("who"), client.Level(c.query.Get("level")), c.query.Get("target"))
				return answer, c.dated(answer.Freshness, err)
			}),
		getList("/v1/who", "List everyone with access", []param{targetParam, {"groups", "true: go on with those who are only in groups inside it.", false}},
			func(a client.Access) string { return a.Person }, "person",
			func(c *call) (_ []client.Access, err error) {
				groups := c.flag(&err, "groups")
				if err != nil {
					return nil, err
				}
				access, fresh, err := c.peer.Access.Roster(c.ctx, c.query.Get("target"), groups)
				return access, c.dated(fresh, err)
			}),
		getLongList("/v1/access-log", "List who granted and removed whom, and when", []param{targetParam},
			func(change client.AccessChange) string { return change.Record }, "record",
			func(c *call) (iter.Seq2[client.AccessChange, error], error) {
				changes, fresh, err := c.peer.AccessLog.Log(c.ctx, c.query.Get("target"))
				return changes, c.dated(fresh, err)
			}),
		post("/v1/past-readers", "List who could read in a period", func(p *peer.Peer, ctx context.Context, req client.PastReadersRequest) (client.PastReaders, error) {
			return p.AccessLog.Readers(ctx, req)
		}),
		get("/v1/graph", "The delegation graph", []param{targetParam},
			func(c *call) (client.Graph, error) {
				graph, err := c.peer.Access.Graph(c.ctx, c.query.Get("target"))
				return graph, c.dated(graph.Freshness, err)
			}),
		get("/v1/late-cuts", "List revocations signed by someone already removed", []param{spaceParam},
			func(c *call) ([]client.LateCut, error) { return c.peer.Access.LateCuts(c.query.Get("space")) }),
		change("/v1/late-cuts/review", "Agree with a late revocation, or turn it down", func(p *peer.Peer, ctx context.Context, req client.LateCutReview) (client.ReviewedCut, error) {
			return p.Access.ReviewLateCut(ctx, req)
		}),
		change("/v1/reissue", "Grant again what late revocations took", func(p *peer.Peer, ctx context.Context, req client.ReissueRequest) (client.Reissued, error) {
			return p.Access.Reissue(ctx, req)
		}),
		{
			method: http.MethodGet, path: "/v1/records", summary: "Export a space's authority records, one on each line",
			params: []param{spaceParam}, out: body{contentType: contentText},
			handle: func(c *call) error {
				c.w.Header().Set("Content-Type", contentText)
				return c.peer.Access.ExportRecords(c.ctx, c.query.Get("space"), c.w)
			},
		},
		{
			method: http.MethodPost, path: "/v1/records", summary: "Import authority records, in any order",
			in: body{contentType: contentText}, out: jsonBody[client.RecordsImported](),
			handle: func(c *call) error {
				if err := client.CheckRecordsSize(c.r.ContentLength); err != nil {
					return err
				}
				if size := c.r.ContentLength; size < 0 || size > largeContent {
					if err := c.take(memshare.Whole, allWhole); err != nil {
						return err
					}
				}
				return c.reply(c.peer.Access.ImportRecords(c.ctx, c.r.Body))
			},
		},
	}
}
