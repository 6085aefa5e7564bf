package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func commentRoutes() []route {
	return []route{
		get("/v1/comments", "A document's comments, each at the place that its passage has now", docParams,
			func(c *call) (client.Comments, error) {
				if _, err := c.dateAnswer(); err != nil {
					return client.Comments{}, err
				}
				return c.peer.Comments.List(c.ctx, c.doc())
			}),
		get("/v1/comments/people", "List the people whom a comment can mention", []param{scopeParam},
			func(c *call) ([]client.Mentionable, error) { return c.peer.Comments.Mentionable(c.query.Get("scope")) }),
		change("/v1/comments", "Comment on a document or a passage, or reply", func(p *peer.Peer, ctx context.Context, req client.CommentRequest) (client.Commented, error) {
			return p.Comments.Comment(ctx, req)
		}),
		change("/v1/comments/resolve", "Close a thread, or open it again", func(p *peer.Peer, ctx context.Context, req client.ResolveRequest) (client.Commented, error) {
			return p.Comments.Resolve(ctx, req)
		}),
		change("/v1/comments/decide", "Accept or decline a suggestion", func(p *peer.Peer, ctx context.Context, req client.DecideRequest) (client.Commented, error) {
			return p.Comments.Decide(ctx, req)
		}),
		change("/v1/comments/erase", "Destroy a reply, or a comment with its replies, on every peer", func(p *peer.Peer, ctx context.Context, req client.EraseCommentRequest) (client.Erased, error) {
			return p.Erasing.EraseComment(ctx, req)
		}),
	}
}
