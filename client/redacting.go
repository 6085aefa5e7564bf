package client

import (
	"context"

	"harborline/schema"
)

// Redact takes some words out of a story, its history and all that was made from it. It cannot be undone.
// Call it with DryRun, show the places, and call it again with their Shown. An error of [CodeConflict] means that they have changed.
// One of [CodeTimeout] comes with the result, and means that it stands, and is not yet confirmed.
func (c *Client) Redact(ctx context.Context, req RedactRequest) (Redaction, error) {
	return postChange[Redaction](ctx, c, "/v1/redact", req)
}

type (
	// RedactRequest is [schema.RedactRequest].
	RedactRequest = schema.RedactRequest
	// Redaction is [schema.Redaction].
	Redaction = schema.Redaction
	// RedactionPlace is [schema.RedactionPlace].
	RedactionPlace = schema.RedactionPlace
	// Excerpt is [schema.Excerpt].
	Excerpt = schema.Excerpt
	// Relation is [schema.Relation].
	Relation = schema.Relation
	// RedactionPart is [schema.RedactionPart].
	RedactionPart = schema.RedactionPart
	// RedactionFate is [schema.RedactionFate].
	RedactionFate = schema.RedactionFate
)

// The relations, parts and fates of a [RedactionPlace].
const (
	RelationStory        = schema.RelationStory
	RelationMoved        = schema.RelationMoved
	RelationCopy         = schema.RelationCopy
	RelationConflictCopy = schema.RelationConflictCopy
	RelationNamesake     = schema.RelationNamesake
	RelationGuest        = schema.RelationGuest
	RelationPublic       = schema.RelationPublic
	RelationNone         = schema.RelationNone
	PartText             = schema.PartText
	PartTitle            = schema.PartTitle
	PartVersions         = schema.PartVersions
	PartAutosaves        = schema.PartAutosaves
	PartUnreviewed       = schema.PartUnreviewed
	PartComments         = schema.PartComments
	PartSuggestions      = schema.PartSuggestions
	PartFragment         = schema.PartFragment
	PartAll              = schema.PartAll
	PartUnread           = schema.PartUnread
	FateBlanked          = schema.FateBlanked
	FateErased           = schema.FateErased
	FateWithdrawn        = schema.FateWithdrawn
	FateStays            = schema.FateStays
)
