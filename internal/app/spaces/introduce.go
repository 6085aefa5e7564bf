package spaces

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
)

// Introduce tells the readers of each scope this person's name and this
// device's addresses. It waits for the scope's name, which shows that the key has come.
func (s *Service) Introduce(space authority.SpaceID) error {
	if s.Role != mesh.RoleDevice {
		return nil
	}
	spoke := false
	for _, id := range s.Catalog.ReadableScopes(space) {
		scope := vault.Scope{Space: space, ID: id}
		if s.introduced[id] || len(s.Catalog.NameNote(scope).Path) == 0 {
			continue
		}
		// To speak up in a scope that was given to a group would tell its readers who is in that group.
		if direct, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
			return visible.GivenDirectly(g, s.Device.Person(), id), nil
		}); !direct {
			continue
		}
		if member := s.Introduction(scope); member.Name != "" || len(member.Addresses) > 0 {
			if err := s.Catalog.WriteNote(scope, member); err != nil {
				return err
			}
		}
		s.introduced[id], spoke = true, true
	}
	if spoke {
		s.Catalog.LastName(space) // read while it still can be
	}
	return nil
}

// Introduction says less in a large scope, where each note goes to every reader.
func (s *Service) Introduction(scope vault.Scope) (member note.Member) {
	var readers int
	var admin bool
	_ = s.Node.Graph(scope.Space, func(g *authority.Graph) {
		readers = g.CountReaders(scope.ID, math.MaxInt)
		admin = g.DeviceLevel(s.Device.ID(), scope.ID) == authority.Admin
	})
	if admin || readers <= maxNamedDevices {
		member.Name = s.Home.Settings.Get().Name
	}
	device := s.Device.ID()
	lot := sha256.Sum256(slices.Concat(scope.ID[:], device[:]))
	drawn := float64(binary.BigEndian.Uint32(lot[:]))/math.MaxUint32*float64(readers) <= hintSample
	if addresses := s.Self.OwnAddresses(); (admin || drawn) && !s.Catalog.IsDiscreet(scope) && links.AllDialable(addresses) {
		member.Addresses = addresses
	}
	return member
}

// ForgetIntroductions has this device introduce itself everywhere again, as after a start or a move.
func (s *Service) ForgetIntroductions() { s.introduced = map[authority.ScopeID]bool{} }
