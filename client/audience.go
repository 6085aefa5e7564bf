package client

import (
	"harborline/schema"
)

type (
	// Consent is [schema.Consent].
	Consent = schema.Consent
	// Disclosure is [schema.Disclosure].
	Disclosure = schema.Disclosure
	// WarningKind is [schema.WarningKind].
	WarningKind = schema.WarningKind
	// Warning is [schema.Warning].
	Warning = schema.Warning
)

// These constants are described in package [schema].
const (
	WarnAuthor    = schema.WarnAuthor
	WarnLocation  = schema.WarnLocation
	WarnUnchecked = schema.WarnUnchecked
	WarnHidden    = schema.WarnHidden
	WarnDevice    = schema.WarnDevice
	WarnTime      = schema.WarnTime
	WarnDetail    = schema.WarnDetail
)

// Staying is [schema.Staying].
func Staying(warnings, removed []Warning) []Warning { return schema.Staying(warnings, removed) }
