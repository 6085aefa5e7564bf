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
		get("/v1/questions", "What merges ask of the writers of a document, of a scope, or of all", []param{
			{"scope", "The space or group. Default: all.", false}, {"path", "One document's path.", false}, {"resource", "One document's ID, in place of its path.", false},
		}, func(c *call) ([]client.Question, error) { return c.peer.Questions(c.ctx, c.doc()) }),
		change("/v1/questions/answer", "Say that a document may stay as it is, and go to new readers", func(p *peer.Peer, ctx context.Context, req client.AnswerRequest) (client.Written, error) {
			return p.Documents.Answer(ctx, req)
		}),
		post("/v1/inbox/read", "Take entries out of the inbox", func(p *peer.Peer, ctx context.Context, req client.MarkReadRequest) (client.MarkedRead, error) {
			return peer.Combined{Peer: p}.MarkRead(ctx, req)
		}),
	}
}
