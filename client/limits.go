package client

import (
	"harborline/schema"
)

// These constants are described in package [schema].
const (
	MaxCommitBytes   = schema.MaxCommitBytes
	MaxEventBytes    = schema.MaxEventBytes
	MaxDocumentBytes = schema.MaxDocumentBytes
	MaxRecordsBytes  = schema.MaxRecordsBytes
	MaxPage          = schema.MaxPage
)

// CheckDocumentSize refuses a document that is too large, so that none of it need be sent.
func CheckDocumentSize(size int64) error { return schema.CheckDocumentSize(size) }

// CheckRecordsSize does so for an import of authority records.
func CheckRecordsSize(size int64) error { return schema.CheckRecordsSize(size) }
