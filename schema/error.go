package schema

import (
	"errors"
	"fmt"
)

// Code classifies an [Error]. Programs branch on the code, never on the message.
type Code string

// The error codes.
const (
	CodeInvalid        Code = "invalid"          // the request is malformed
	CodeTooLarge       Code = "too_large"        // the request exceeds a limit
	CodeNotFound       Code = "not_found"        // absent, or hidden from this peer
	CodeAmbiguous      Code = "ambiguous"        // a name fits several things; see Error.Candidates
	CodeExists         Code = "exists"           // the name is taken
	CodeForbidden      Code = "forbidden"        // this device lacks the right
	CodeConflict       Code = "conflict"         // the document changed; see Error.Current
	CodeStillHasAccess Code = "still_has_access" // a revocation left a route; see Error.Revocation
	CodeHeld           Code = "held"             // the write needs the user's consent; see Error.Disclosure
	CodeNoKey          Code = "no_key"           // the content is here but its key is not yet
	CodeDamaged        Code = "damaged"          // stored data failed its check
	CodeFull           Code = "full"             // the disk or a quota is full
	CodeUnavailable    Code = "unavailable"      // the peers needed are out of reach
	CodeTimeout        Code = "timeout"          // done here, but the state waited for was not reached
	CodeUpgrade        Code = "upgrade"          // it takes a later release of the program
	CodeNotRunning     Code = "not_running"      // no peer answers in the home
	CodeInternal       Code = "internal"         // anything else
)

// Error is a failure with its cause and the next step to take.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Hint is the next step, for a person to read.
	Hint string `json:"hint,omitempty"`
	// Candidates are the IDs that an ambiguous name fits.
	Candidates []string `json:"candidates,omitempty"`
	// Current is the document that a conflicting write ran into, or the version that stands for a save which was made again.
	Current *Document `json:"current,omitempty"`
	// Revocation is what an incomplete revocation did, and what it left.
	Revocation *Revocation `json:"revocation,omitempty"`
	// Disclosure is what a write that was held back would show, and to whom.
	Disclosure *Disclosure `json:"disclosure,omitempty"`
	// Erased is set with CodeNotFound if the document that was named by its ID has been erased.
	Erased bool `json:"erased,omitempty"`
}

// Failure is the body of every response with an error status.
type Failure struct {
	Error *Error `json:"error"`
}

// Errorf returns an error with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// WithHint sets the hint and returns e.
func (e *Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return e
}

// Error returns the message, without the hint.
func (e *Error) Error() string { return e.Message }

// CodeOf returns the code of the [Error] in err's chain, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
