package replicate

import (
	"errors"
	"fmt"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

var errNotBare = fmt.Errorf("%w: it is said to come without its blobs, and has none or brings some", item.ErrMalformed)

// checkBlobs reports whether a message has the blobs that it should.
func checkBlobs(m *protocol.Item) error {
	switch {
	case m.Flags&protocol.Bare == 0:
		return m.Item.CheckPayload(m.Payload)
	case len(m.Payload) > 0 || len(m.Item.Blobs) == 0:
		return errNotBare
	}
	return nil
}

// ErrNotHere reports blobs that this device does not hold, and cannot fetch just now.
var ErrNotHere = errors.New("its content is not on this device, and no peer that has it is in reach")

// ErrContentLate is the ErrNotHere of blobs that a peer in reach has been asked for, and has neither sent nor refused.
var ErrContentLate error = contentLateError{}

type contentLateError struct{}

func (contentLateError) Error() string {
	return "its content is still on its way, from peers that are slow to send it"
}

func (contentLateError) Unwrap() error { return ErrNotHere }

// errMoved reports blobs that were dropped or replaced while they were being read.
var errMoved = errors.New("the blobs have moved")
