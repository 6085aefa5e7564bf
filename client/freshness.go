package client

import (
	"harborline/schema"
)

type (
	// Freshness is [schema.Freshness].
	Freshness = schema.Freshness
	// PendingChange is [schema.PendingChange].
	PendingChange = schema.PendingChange
	// PendingKind is [schema.PendingKind].
	PendingKind = schema.PendingKind
)

// These constants are described in package [schema].
const (
	HeaderFreshness    = schema.HeaderFreshness
	PendingRevocation  = schema.PendingRevocation
	PendingRetirement  = schema.PendingRetirement
	PendingHostRemoval = schema.PendingHostRemoval
	PendingLease       = schema.PendingLease
	PendingOwners      = schema.PendingOwners
	PendingPublication = schema.PendingPublication
)
