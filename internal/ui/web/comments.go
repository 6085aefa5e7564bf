package web

import (
	"context"

	"harborline/client"
)

func commentOperations(c *client.Client) Operations {
	return Operations{
		"comments": call(c.Comments),
		"comments/add": call(func(ctx context.Context, r client.CommentRequest) (client.Commented, error) {
			r.Wait = client.Local
			return c.Comment(ctx, r)
		}),
		"comments/resolve": call(func(ctx context.Context, r client.ResolveRequest) (client.Commented, error) {
			r.Wait = client.Local
			return c.ResolveThread(ctx, r)
		}),
		"comments/decide": call(func(ctx context.Context, r client.DecideRequest) (client.Commented, error) {
			r.Wait = client.Local
			return c.DecideSuggestion(ctx, r)
		}),
		"comments/people": call(func(ctx context.Context, doc client.Doc) ([]client.Mentionable, error) {
			return c.Mentionable(ctx, doc.Scope)
		}),
		"questions/answer": call(func(ctx context.Context, r client.AnswerRequest) (client.Written, error) {
			r.Wait = client.Local
			return c.Answer(ctx, r)
		}),
		"questions":      call(c.Questions),
		"inbox":          call(c.Inbox),
		"inbox/read":     call(c.MarkRead),
		"comments/erase": call(c.EraseComment),
	}
}
