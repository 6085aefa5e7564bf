package mesh

import (
	"slices"
	"sync"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// seeds are the community peers that this peer was told of by its user, and not by the network.
type seeds struct {
	added await.Bell

	mu   sync.Mutex
	list []Seed
}

// add replaces any seed with the same key, or with the same address and no key.
func (s *seeds) add(seed Seed) {
	var anyone identity.DeviceID
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.list, func(old Seed) bool {
		return old.Address == seed.Address && (old.Key == seed.Key || seed.Key == anyone) && (old.Bridge == seed.Bridge || seed.Bridge == "")
	}) {
		return
	}
	s.list = slices.DeleteFunc(s.list, func(old Seed) bool {
		return (old.Key == anyone && old.Address == seed.Address) || (old.Key != anyone && old.Key == seed.Key)
	})
	if len(s.list) == maxSeeds { // the oldest are the bootstrap peers, which must stay
		s.list = slices.Delete(s.list, maxSeeds/2, maxSeeds/2+1)
	}
	s.list = append(s.list, seed)
	s.added.Ring()
}

func (s *seeds) all() []Seed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.list)
}

func (s *seeds) address(key identity.DeviceID) (string, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.list, func(seed Seed) bool { return seed.Key == key }); i >= 0 {
		return s.list[i].Address, true
	}
	return "", false
}

// pin gives a seed that has no key the one that answered there first.
func (m *Mesh) pin(seed Seed, key identity.DeviceID) {
	if seed.Key != (identity.DeviceID{}) {
		return
	}
	seed.Key = key
	if m.seeds.add(seed); m.config.OnSeed != nil {
		m.config.OnSeed(seed)
	}
}

// unlistedBootstrap returns the peers that the user joined through and that the directory does not show as
// live. Other seeds come from links and cards, which anyone can send, so they are only addresses.
func (m *Mesh) unlistedBootstrap() []Seed {
	v := m.directory.view()
	return slices.DeleteFunc(m.seeds.all(), func(seed Seed) bool {
		l := v.find(seed.Key)
		return l != nil && !l.down() || !slices.ContainsFunc(m.config.Bootstrap, func(named Seed) bool {
			return named.Key == seed.Key || named.Address == seed.Address
		})
	})
}
