package client

import (
	"harborline/schema"
)

type (
	// Code is [schema.Code].
	Code = schema.Code
	// Error is [schema.Error].
	Error = schema.Error
	// Failure is [schema.Failure].
	Failure = schema.Failure
)

// These constants are described in package [schema].
const (
	CodeInvalid        = schema.CodeInvalid
	CodeTooLarge       = schema.CodeTooLarge
	CodeNotFound       = schema.CodeNotFound
	CodeAmbiguous      = schema.CodeAmbiguous
	CodeExists         = schema.CodeExists
	CodeForbidden      = schema.CodeForbidden
	CodeConflict       = schema.CodeConflict
	CodeStillHasAccess = schema.CodeStillHasAccess
	CodeHeld           = schema.CodeHeld
	CodeUpgrade        = schema.CodeUpgrade
	CodeNoKey          = schema.CodeNoKey
	CodeDamaged        = schema.CodeDamaged
	CodeFull           = schema.CodeFull
	CodeUnavailable    = schema.CodeUnavailable
	CodeTimeout        = schema.CodeTimeout
	CodeNotRunning     = schema.CodeNotRunning
	CodeInternal       = schema.CodeInternal
)

// Errorf is [schema.Errorf].
func Errorf(code Code, format string, args ...any) *Error {
	return schema.Errorf(code, format, args...)
}

// CodeOf is [schema.CodeOf].
func CodeOf(err error) Code { return schema.CodeOf(err) }
