// Package neighbours decides whether a device exchanges backlogs with its colleagues' devices, and with which.
package neighbours

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"harborline/internal/app/local/self"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// defaultRate is the bytes a second that a device lends unless its user says otherwise.
const defaultRate = 2_000_000

// Service is one device's part in that.
type Service struct {
	Node    *replicate.Node
	Self    *self.Self
	Catalog *catalog.Catalog
	// IsMetered asks the system about its connection, which may take seconds.
	IsMetered func(context.Context) bool

	updating sync.Mutex
	metered  atomic.Bool
}

// takesPart reports whether this device may. One that tells colleagues no address, as behind a proxy, must not show them one by calling.
func (s *Service) takesPart() bool {
	return s.Self.Role == mesh.RoleDevice && !s.Self.IsAlias && len(s.Self.OwnAddresses()) > 0 && !s.Self.Home.Settings.Get().NoNeighbours
}

// Update brings the lending in line with the settings and the connection.
func (s *Service) Update(ctx context.Context) {
	s.updating.Lock()
	defer s.updating.Unlock()
	s.metered.Store(s.takesPart() && s.IsMetered(ctx))
	s.Node.SetLending(s.rate())
}

func (s *Service) rate() int64 {
	if !s.takesPart() || s.metered.Load() {
		return 0
	}
	return cmp.Or(s.Self.Home.Settings.Get().NeighbourRate, defaultRate)
}

// Offer tells the node which devices of a space it may borrow from.
func (s *Service) Offer(space authority.SpaceID) { s.Node.SetNeighbours(space, s.announced(space)) }

// announced returns the devices that have given an address in a space, if this one may call them.
func (s *Service) announced(space authority.SpaceID) (devices []identity.DeviceID) {
	if !s.takesPart() || !s.speaksIn(space) {
		return nil
	}
	for device, member := range s.Catalog.MembersOf(space) {
		if len(member.Addresses) > 0 && (device != s.Self.Device.ID() || s.toldAll(space)) {
			devices = append(devices, device)
		}
	}
	return devices
}

// toldAll reports whether this device has given its address to all of a space, and not only to a group in it.
func (s *Service) toldAll(space authority.SpaceID) bool {
	notes, _ := catalog.ReadNotes[note.Member](s.Catalog.Vault, catalog.RootOf(space)) // One that cannot be read does not count.
	for _, n := range notes {
		if n.Author == s.Self.Device.ID() {
			return len(n.Note.Addresses) > 0
		}
	}
	return false
}

// speaksIn reports whether this device would give its address to all of a space. If that was given to a group, doing so would show who is in the group.
func (s *Service) speaksIn(space authority.SpaceID) bool {
	direct, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		return visible.GivenDirectly(g, s.Self.Device.Person(), space.Root()), nil
	})
	return direct && !s.Catalog.IsDiscreet(catalog.RootOf(space))
}

// Status says what has been exchanged. It is nil for a peer that takes no part, and has taken none.
func (s *Service) Status() *schema.Neighbours {
	stats := s.Node.Stats()
	if (!s.takesPart() || s.Node.Budget.Status().Light) && stats.BytesLent+stats.BytesBorrowed == 0 {
		return nil
	}
	return &schema.Neighbours{BytesServed: stats.BytesLent, BytesFetched: stats.BytesBorrowed, Rate: s.rate(), Metered: s.metered.Load()}
}
