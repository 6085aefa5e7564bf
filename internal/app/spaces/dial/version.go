package dial

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/release"
	"harborline/schema"
)

const upgradeHint = "upgrade harborline on the older side"

// mismatches are the peers that lately spoke another version of the protocol. The zero value has none.
type mismatches struct {
	mu     sync.Mutex
	byPeer map[identity.DeviceID]mismatch
}

type mismatch struct {
	// address is where this peer dialled it. It is empty if the other called, or was reached through a splice.
	address string
	at      time.Time
	// later is set if this peer is the older side.
	later bool
}

// note reports whether it is the only one.
func (ms *mismatches) note(device identity.DeviceID, m mismatch) (only bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.byPeer == nil {
		ms.byPeer = map[identity.DeviceID]mismatch{}
	}
	only = len(ms.byPeer) == 0
	m.address = cmp.Or(m.address, ms.byPeer[device].address)
	ms.byPeer[device] = m
	return only
}

func (ms *mismatches) forget(device identity.DeviceID) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	delete(ms.byPeer, device)
}

// recent lists the addresses of the recent ones and counts those with none. It forgets the others.
func (ms *mismatches) recent() (addresses []string, unaddressed int) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for device, m := range ms.byPeer {
		switch {
		case time.Since(m.at) > mismatchMemory:
			delete(ms.byPeer, device)
		case m.address == "":
			unaddressed++
		default:
			addresses = append(addresses, m.address)
		}
	}
	slices.Sort(addresses)
	return addresses, unaddressed
}

// NoteMismatch remembers that a handshake met another version of the protocol. The address is empty unless this peer dialled it.
// Anyone can call under a new key, so one without an address counts only if some space here knows it.
func (s *Service) NoteMismatch(device identity.DeviceID, address string, theirs release.Info) {
	if address == "" && s.Catalog.SpaceShared(device) == (authority.SpaceID{}) {
		return
	}
	if s.mismatches.note(device, mismatch{address, time.Now(), theirs.Writes > release.Reads}) {
		s.Log.Warn("a peer speaks another version of the protocol: " + upgradeHint)
	}
}

// NoteMatch forgets the mismatch of a peer that now speaks this version, whichever side dialled.
func (s *Service) NoteMatch(device identity.DeviceID) { s.mismatches.forget(device) }

// Outdated says so if this release was lately too old for another peer.
func (s *Service) Outdated() []string {
	ms := &s.mismatches
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for _, m := range ms.byPeer {
		if m.later && time.Since(m.at) <= mismatchMemory {
			return []string{"some peers are two or more releases ahead, and no longer connect to it"}
		}
	}
	return nil
}

// VersionProblems has a line for the peers of another version that were dialled, and one that counts the devices besides those.
func (s *Service) VersionProblems() (lines []string) {
	if problem := s.VersionProblem(); problem != nil {
		lines = append(lines, problem.Message+": "+problem.Hint)
	}
	if _, count := s.mismatches.recent(); count > 0 {
		lines = append(lines, fmt.Sprintf("devices of this peer's spaces that speak another version of the protocol, and so are not in sync with it: %d; %s", count, upgradeHint))
	}
	return lines
}

// VersionProblem names the peers that were lately dialled and spoke another version of the protocol, if there are any.
func (s *Service) VersionProblem() *schema.Error {
	addresses, _ := s.mismatches.recent()
	if len(addresses) == 0 {
		return nil
	}
	who := "the peer at " + addresses[0] + " speaks"
	if more := len(addresses) - maxMismatchesNamed; more > 0 {
		who = fmt.Sprintf("the peers at %s and %d more speak", strings.Join(addresses[:maxMismatchesNamed], ", "), more)
	} else if len(addresses) > 1 {
		who = "the peers at " + strings.Join(addresses, ", ") + " speak"
	}
	return schema.Errorf(schema.CodeUnavailable, "%s another version of the protocol", who).WithHint(upgradeHint)
}
