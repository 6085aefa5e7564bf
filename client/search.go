package client

import (
	"context"

	"harborline/schema"
)

// Search finds documents on this device by their words and names. The first search after the peer has started sets it
// reading them all, so ask again while the answer's Unread is not zero.
func (c *Client) Search(ctx context.Context, req SearchRequest) (SearchResult, error) {
	return post[SearchResult](ctx, c, "/v1/search", req)
}

type (
	// SearchRequest is [schema.SearchRequest].
	SearchRequest = schema.SearchRequest
	// SearchResult is [schema.SearchResult].
	SearchResult = schema.SearchResult
	// Hit is [schema.Hit].
	Hit = schema.Hit
	// Span is [schema.Span].
	Span = schema.Span
	// MailMessage is [schema.MailMessage].
	MailMessage = schema.MailMessage
	// Unsearched is [schema.Unsearched].
	Unsearched = schema.Unsearched
	// SkipReason is [schema.SkipReason].
	SkipReason = schema.SkipReason
)

// The reasons for which a document's text is not searched.
const (
	SkippedNoText      = schema.SkippedNoText
	SkippedScanned     = schema.SkippedScanned
	SkippedPassword    = schema.SkippedPassword
	SkippedUnknownType = schema.SkippedUnknownType
	SkippedEncoding    = schema.SkippedEncoding
	SkippedDamaged     = schema.SkippedDamaged
	SkippedTooLarge    = schema.SkippedTooLarge
	SkippedTooHard     = schema.SkippedTooHard
	SkippedOnlineOnly  = schema.SkippedOnlineOnly
	SkippedUnavailable = schema.SkippedUnavailable
	SkippedIndexFull   = schema.SkippedIndexFull
)
