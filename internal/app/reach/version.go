package reach

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline/internal/identity"
	"harborline/schema"
)

// NoteMismatch remembers that a dial met another version of the protocol.
func (s *Service) NoteMismatch(address string) {
	if len(s.mismatched()) == 0 {
		s.Log.Warn("a peer speaks another version of the protocol: upgrade harborline on the older side")
	}
	s.mismatches.Store(address, time.Now())
}

// NoteMatch forgets the mismatch of a community peer that now speaks this version, whichever side dialled.
func (s *Service) NoteMatch(device identity.DeviceID) {
	if address, listed := s.Mesh.Address(device); listed {
		s.mismatches.Delete(address)
	}
}

// mismatched lists the addresses of the recent mismatches, and forgets the others.
func (s *Service) mismatched() (addresses []string) {
	for address, at := range s.mismatches.Range {
		if time.Since(at.(time.Time)) > mismatchMemory {
			s.mismatches.CompareAndDelete(address, at)
		} else {
			addresses = append(addresses, address.(string))
		}
	}
	slices.Sort(addresses)
	return addresses
}

// VersionProblem names the peers that lately spoke another version of the protocol, if there are any.
func (s *Service) VersionProblem() *schema.Error {
	addresses := s.mismatched()
	if len(addresses) == 0 {
		return nil
	}
	who := "the peer at " + addresses[0] + " speaks"
	if more := len(addresses) - maxMismatchesNamed; more > 0 {
		who = fmt.Sprintf("the peers at %s and %d more speak", strings.Join(addresses[:maxMismatchesNamed], ", "), more)
	} else if len(addresses) > 1 {
		who = "the peers at " + strings.Join(addresses, ", ") + " speak"
	}
	return schema.Errorf(schema.CodeUnavailable, "%s another version of the protocol", who).
		WithHint("upgrade harborline on the older side")
}
