package client

import (
	"harborline/schema"
)

// These constants are described in package [schema].
const (
	MaxCommitBytes = schema.MaxCommitBytes
	MaxEventBytes  = schema.MaxEventBytes
)
