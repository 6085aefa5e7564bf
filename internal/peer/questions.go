package peer

import (
	"context"
	"fmt"

	"harborline/schema"
)

// Questions covers every identity.
func (c Combined) Questions(ctx context.Context, doc schema.Doc) ([]schema.Question, error) {
	return gather(c, doc.Scope, func(q *Peer) ([]schema.Question, error) { return q.Documents.Questions(ctx, doc) })
}

// questionsToReview returns the questions that keep a document from new readers, or a passage out of it, and that this person could answer.
func (c Combined) questionsToReview(ctx context.Context) (list []schema.ToReview, _ error) {
	questions, err := c.Questions(ctx, schema.Doc{})
	for _, question := range questions {
		q, unknown := c.For(question.Scope)
		if unknown != nil || !question.Holds {
			continue
		} else if scope, _ := q.Names.Describe(question.Scope); scope.Level != schema.Write && scope.Level != schema.Admin { // one that was just lost has no level
			continue
		}
		text := "%q has words that a colleague took out, or names that may stand for them"
		if question.Mine {
			text = "A passage of yours was held out of its story, and waits in %q"
		} else if question.HeldOut {
			text = "A passage was held out of its story, and waits in %q"
		}
		list = append(list, schema.ToReview{Text: fmt.Sprintf(text, question.Path), Command: "harborline question list"})
	}
	return list, err
}
