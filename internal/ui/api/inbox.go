package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func inboxRoutes() []route {
	return []route{
		get("/v1/inbox", "What waits for this person: decisions, mentions, replies, suggestions and others' changes",
			[]param{{"limit", "Answer with at most this many entries. Default: all.", false}, {"only_entries", "true leaves out what is to review.", false}},
			func(c *call) (client.Inbox, error) {
				_, limit, err := c.page()
				opts := client.InboxOptions{Limit: limit, OnlyEntries: c.flag(&err, "only_entries")}
				if err != nil {
					return client.Inbox{}, err
				}
				return c.peer.Inbox(c.ctx, opts)
			}),
		post("/v1/inbox/read", "Take entries out of the inbox", func(p *peer.Peer, ctx context.Context, req client.MarkReadRequest) (client.MarkedRead, error) {
			return peer.Combined{Peer: p}.MarkRead(ctx, req)
		}),
	}
}
