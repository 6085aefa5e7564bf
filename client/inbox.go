package client

import (
	"context"
	"strconv"

	"harborline/schema"
)

// Inbox returns what waits for this person, in all their spaces.
func (c *Client) Inbox(ctx context.Context, opts InboxOptions) (Inbox, error) {
	return get[Inbox](ctx, c, "/v1/inbox", params("limit", strconv.Itoa(opts.Limit), "only_entries", flag(opts.OnlyEntries)))
}

// MarkRead takes entries out of the inbox, on this person's other devices too.
func (c *Client) MarkRead(ctx context.Context, req MarkReadRequest) (MarkedRead, error) {
	return post[MarkedRead](ctx, c, "/v1/inbox/read", req)
}

type (
	// Inbox is [schema.Inbox].
	Inbox = schema.Inbox
	// InboxEntry is [schema.InboxEntry].
	InboxEntry = schema.InboxEntry
	// InboxKind is [schema.InboxKind].
	InboxKind = schema.InboxKind
	// InboxOptions is [schema.InboxOptions].
	InboxOptions = schema.InboxOptions
	// ToReview is [schema.ToReview].
	ToReview = schema.ToReview
	// MarkReadRequest is [schema.MarkReadRequest].
	MarkReadRequest = schema.MarkReadRequest
	// MarkedRead is [schema.MarkedRead].
	MarkedRead = schema.MarkedRead
)

// The values of [InboxKind].
const (
	InboxMention    = schema.InboxMention
	InboxSuggestion = schema.InboxSuggestion
	InboxReply      = schema.InboxReply
	InboxAccepted   = schema.InboxAccepted
	InboxDeclined   = schema.InboxDeclined
	InboxComment    = schema.InboxComment
	InboxChange     = schema.InboxChange
	InboxImport     = schema.InboxImport
)
