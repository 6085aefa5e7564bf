package client

import (
	"context"

	"harborline/schema"
)

// Questions lists what merges ask about a document. With only a scope it lists those of all its documents, and with none those of every scope.
func (c *Client) Questions(ctx context.Context, doc Doc) ([]Question, error) {
	return get[[]Question](ctx, c, "/v1/questions", params("scope", doc.Scope, "path", doc.Path, "resource", doc.Resource))
}

// Answer ends some questions, so that their words may go to new readers. It fails with [CodeConflict] if one of them is not open.
func (c *Client) Answer(ctx context.Context, req AnswerRequest) (Written, error) {
	return postChange[Written](ctx, c, "/v1/questions/answer", req)
}

type (
	// Question is [schema.Question].
	Question = schema.Question
	// AnswerRequest is [schema.AnswerRequest].
	AnswerRequest = schema.AnswerRequest
)
