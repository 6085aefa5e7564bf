package authority

import (
	"errors"
	"fmt"
)

var (
	// ErrMalformed reports a record that no peer will ever accept.
	ErrMalformed = errors.New("malformed authority record")
	// ErrDuplicate reports a record that the graph already holds.
	ErrDuplicate = errors.New("record is already held")
	// ErrMissingPast reports a record that names one that the graph lacks. It
	// may be added once that one has been.
	ErrMissingPast = errors.New("record names a record that is not held")
	// ErrUnknownRules reports a space under a rule set that this version lacks.
	ErrUnknownRules = errors.New("the space uses rules that this version does not know; upgrade to join it")
	// ErrUnknownForm reports a record with a kind or a field that this version lacks. Such an error is also [ErrMalformed].
	ErrUnknownForm = errors.New("a later version may have written it")
	// ErrForbidden reports that the signer lacks the authority for a record.
	ErrForbidden = errors.New("not permitted")
	// ErrNotFound reports a scope or grant that the space does not have.
	ErrNotFound = errors.New("not found")
)

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, args...))
}

func forbidden(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrForbidden, fmt.Errorf(format, args...))
}
