package client

import (
	"context"

	"harborline/schema"
)

// Comments returns a document's threads, each at the place that its passage has now.
func (c *Client) Comments(ctx context.Context, doc Doc) (Comments, error) {
	return get[Comments](ctx, c, "/v1/comments", params("scope", doc.Scope, "path", doc.Path, "resource", doc.Resource))
}

// Comment begins a thread, or replies in one. An error of [CodeTimeout] comes with the result, and means that it stands.
func (c *Client) Comment(ctx context.Context, req CommentRequest) (Commented, error) {
	return postChange[Commented](ctx, c, "/v1/comments", req)
}

// Mentionable lists the people whom a comment in a scope can mention. Those who read it only through a group are not among them.
func (c *Client) Mentionable(ctx context.Context, scope string) ([]Mentionable, error) {
	return get[[]Mentionable](ctx, c, "/v1/comments/people", params("scope", scope))
}

// ResolveThread closes a thread, or opens it again.
func (c *Client) ResolveThread(ctx context.Context, req ResolveRequest) (Commented, error) {
	return postChange[Commented](ctx, c, "/v1/comments/resolve", req)
}

// DecideSuggestion accepts or declines a suggestion. Accepting one that is [SuggestionOutdated] fails with [CodeConflict].
func (c *Client) DecideSuggestion(ctx context.Context, req DecideRequest) (Commented, error) {
	return postChange[Commented](ctx, c, "/v1/comments/decide", req)
}

// EraseComment is [Client.Erase] for a reply, or a comment with its replies.
func (c *Client) EraseComment(ctx context.Context, req EraseCommentRequest) (Erased, error) {
	return postChange[Erased](ctx, c, "/v1/comments/erase", req)
}

type (
	// Passage is [schema.Passage].
	Passage = schema.Passage
	// Comment is [schema.Comment].
	Comment = schema.Comment
	// Thread is [schema.Thread].
	Thread = schema.Thread
	// Comments is [schema.Comments].
	Comments = schema.Comments
	// CommentRequest is [schema.CommentRequest].
	CommentRequest = schema.CommentRequest
	// ResolveRequest is [schema.ResolveRequest].
	ResolveRequest = schema.ResolveRequest
	// Suggestion is [schema.Suggestion].
	Suggestion = schema.Suggestion
	// SuggestionStatus is [schema.SuggestionStatus].
	SuggestionStatus = schema.SuggestionStatus
	// DecideRequest is [schema.DecideRequest].
	DecideRequest = schema.DecideRequest
	// Mentionable is [schema.Mentionable].
	Mentionable = schema.Mentionable
	// Commented is [schema.Commented].
	Commented = schema.Commented
	// EraseCommentRequest is [schema.EraseCommentRequest].
	EraseCommentRequest = schema.EraseCommentRequest
)

// The values of [SuggestionStatus].
const (
	SuggestionOpen     = schema.SuggestionOpen
	SuggestionOutdated = schema.SuggestionOutdated
	SuggestionAccepted = schema.SuggestionAccepted
	SuggestionDeclined = schema.SuggestionDeclined
)

// EventComment is [schema.EventComment].
const EventComment = schema.EventComment
