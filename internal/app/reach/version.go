package reach

import (
	"time"

	"harborline/schema"
)

// mismatch is a dial that reached a peer with no protocol version in common.
type mismatch struct {
	address string
	at      time.Time
}

// NoteMismatch remembers that a dial met another version of the protocol.
func (s *Service) NoteMismatch(address string) {
	if s.VersionProblem() == nil {
		s.Log.Warn("a peer speaks another version of the protocol: upgrade harborline on the older side")
	}
	s.mismatch.Store(&mismatch{address, time.Now()})
}

// VersionProblem describes the latest mismatch, if it is recent.
func (s *Service) VersionProblem() *schema.Error {
	last := s.mismatch.Load()
	if last == nil || time.Since(last.at) > mismatchMemory {
		return nil
	}
	return schema.Errorf(schema.CodeUnavailable, "the peer at %s speaks another version of the protocol", last.address).
		WithHint("upgrade harborline on the older side")
}
