// Package upgrading has an owner's device start a later rule set in a space, once most of those who serve it can read that set.
package upgrading

import (
	"slices"
	"sync"

	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/release"
	"harborline/internal/sync/replicate"
)

// maxReaders bounds the peers that are remembered. Anyone can call under a new key.
const maxReaders = 1 << 16

// Service starts rule sets. An owner's device keeps in touch with all of a space's hosts, so it needs no messages of its own.
type Service struct {
	Device *identity.Device
	Node   *replicate.Node
	Upkeep *upkeep.Queue
	Ledger *records.Ledger
	// Rules is the set to start.
	Rules uint64

	mu sync.Mutex
	// readers are the peers that knew it at their last handshake.
	readers map[identity.DeviceID]bool
}

// HasRulesToStart reports whether this release starts any set.
func (s *Service) HasRulesToStart() bool { return s.Rules > authority.BaseRules }

// Meet follows a handshake.
func (s *Service) Meet(peer identity.DeviceID, theirs release.Info) {
	if !s.HasRulesToStart() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if theirs.Rules < s.Rules {
		delete(s.readers, peer)
	} else if !s.readers[peer] {
		if s.readers == nil || len(s.readers) == maxReaders {
			s.readers = map[identity.DeviceID]bool{}
		}
		s.readers[peer] = true
		s.Upkeep.MarkAll()
	}
}

// Review starts the rule set in a space if it is time to.
func (s *Service) Review(space authority.SpaceID) error {
	if !s.HasRulesToStart() || !s.Node.RecordFreshness(space).State.Current() {
		return nil
	}
	return s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if !g.IsOwner(s.Device.ID()) || g.Raised() >= s.Rules || !s.mostRead(g) {
			return nil, nil
		}
		return records.One(g.Raise(s.Device, s.Rules))
	})
}

// mostRead asks about the hosts, or in a space without any about the other devices.
func (s *Service) mostRead(g *authority.Graph) bool {
	peers := g.Hosts()
	if len(peers) == 0 {
		peers = slices.DeleteFunc(slices.Clone(g.Members()), func(d identity.DeviceID) bool { return d == s.Device.ID() })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for _, peer := range peers {
		if s.readers[peer] {
			count++
		}
	}
	return 2*count > len(peers)
}
