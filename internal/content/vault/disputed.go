package vault

import (
	"errors"
	"fmt"
)

// ErrDisputed is a document that has no current text until a person has chosen one.
var ErrDisputed = errors.New("its text is disputed")

// Dispute returns an [ErrDisputed] that names both texts, or nil if no version of the document is disputed.
func (e Entry) Dispute() error {
	if len(e.Disputed) == 0 {
		return nil
	}
	err := fmt.Errorf("%w: version %s may or may not be from before its author's removal", ErrDisputed, e.Disputed[0])
	if e.OnlySetAside() {
		return err
	}
	return fmt.Errorf("%w, and version %s is the text without it", err, e.Version)
}
