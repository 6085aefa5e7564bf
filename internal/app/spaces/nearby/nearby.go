// Package nearby finds colleagues' devices while the hosts are out of reach: by beacons on a network that the user has approved, or by a code.
// All that it yields is an address. Who is dialled, and what they are sent, is decided as at any other time.
package nearby

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/net/beacon"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Approval is the user's word that beacons may be used on a network.
type Approval bool

// FromBackup implements [home.Revocable]. The user may have taken it back since.
func (Approval) FromBackup() Approval { return false }

// Approvals are kept under the networks' names.
type Approvals = home.Table[string, Approval]

// Service is one device's search.
type Service struct {
	LAN      beacon.LAN
	Dialer   connect.Dialer
	Mesh     *mesh.Mesh
	Node     *replicate.Node
	Approved Approvals

	Self    *self.Self
	Catalog *catalog.Catalog
	Names   *naming.Resolver

	// Changed is rung when the approvals do, and Moved when the peer may have to listen at another address.
	Changed, Moved await.Bell

	// approving keeps a change of the approvals apart from a look at the networks.
	approving await.Mutex

	mu sync.Mutex
	// stays has when the device was last seen to be on each approved network.
	stays map[string]time.Time
	// sought are the colleagues who are looked for now.
	sought map[identity.DeviceID]colleague
	found  map[identity.DeviceID]sighting
	// searching is set while beacons go out, and trouble says what is wrong with that.
	searching bool
	trouble   string
}

// sighting is the latest news of a colleague's device.
type sighting struct {
	// addresses is empty if its beacons could not be believed.
	addresses []string
	// sent is the time in the last beacon that was believed, and heard is when any came.
	sent, heard time.Time
	wrongClock  bool
}

// Addresses returns where a device was last found nearby.
func (s *Service) Addresses(device identity.DeviceID) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.found[device].addresses
}

// checkTakesPart refuses every peer that keeps its address from its colleagues.
func (s *Service) checkTakesPart() error {
	switch settings := s.Self.Home.Settings.Get(); {
	case !s.Self.IsEveryday():
		return schema.Errorf(schema.CodeForbidden, "only a member's own computer looks for colleagues nearby")
	case settings.Proxy != "":
		return schema.Errorf(schema.CodeForbidden, "this device hides its address behind a proxy, so it never shows itself nearby")
	case len(s.Self.OwnAddresses()) == 0:
		return schema.Errorf(schema.CodeForbidden, "this device takes no calls, so colleagues nearby cannot reach it")
	}
	return nil
}

// isApproved reports whether beacons may be used on a network. One whose name is not lasting stays approved only for one unbroken stay.
func (s *Service) isApproved(name string) bool {
	approved, _ := s.Approved.Lookup(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	return bool(approved) && (beacon.IsLasting(name) || time.Since(s.stays[name]).Abs() < longestGap)
}

// approvedNetworks returns those that the device is on, and ends its stay on any other.
func (s *Service) approvedNetworks() []beacon.Network {
	s.approving.Lock()
	defer s.approving.Unlock()
	networks := slices.DeleteFunc(s.LAN.Networks(), func(n beacon.Network) bool { return !s.isApproved(n.Name()) })
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.stays)
	for _, network := range networks {
		s.noteStay(network.Name())
	}
	return networks
}

// noteStay takes the wall clock, which goes on through a sleep. The caller holds mu.
func (s *Service) noteStay(name string) { collect.Put(&s.stays, name, time.Now().Round(0)) }

// Approve allows beacons on a network that this device is on, or takes that back for any.
func (s *Service) Approve(_ context.Context, req schema.ApproveNetworkRequest) (schema.Nearby, error) {
	if err := s.checkTakesPart(); err != nil && req.Approved {
		return schema.Nearby{}, err
	}
	s.approving.Lock()
	defer s.approving.Unlock()
	here := slices.ContainsFunc(s.LAN.Networks(), func(n beacon.Network) bool { return n.Name() == req.Network })
	standing := s.approvedNames()
	if err := s.Approved.Edit(func(all map[string]Approval) error {
		known := bool(all[req.Network])
		maps.DeleteFunc(all, func(name string, _ Approval) bool { return name == req.Network || !slices.Contains(standing, name) })
		switch {
		case !here && (req.Approved || !known):
			return schema.Errorf(schema.CodeNotFound, "this device is not on the network %q", input.Clip(req.Network)).WithHint("`harborline nearby` lists its networks")
		case req.Approved && len(all) >= maxApproved:
			return schema.Errorf(schema.CodeTooLarge, "at most %d networks can be approved", maxApproved).WithHint("forget one with `harborline nearby off NETWORK`")
		case req.Approved:
			all[req.Network] = true
		}
		return nil
	}); err != nil {
		return schema.Nearby{}, err
	}
	s.mu.Lock()
	if req.Approved {
		s.noteStay(req.Network)
	} else {
		clear(s.found)
	}
	s.mu.Unlock()
	s.Changed.Ring()
	return s.Status(), nil
}

func (s *Service) approvedNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Approved.Get())), func(name string) bool { return !s.isApproved(name) })
}

// Status lists the networks, and the colleagues who have been found.
func (s *Service) Status() schema.Nearby {
	out := schema.Nearby{Networks: []schema.LocalNetwork{}, Devices: []schema.NearbyDevice{}}
	others := s.approvedNames()
	if err := s.checkTakesPart(); err != nil {
		out.Unavailable = err.Error()
	} else {
		for _, network := range s.LAN.Networks() {
			name := network.Name()
			out.Networks = append(out.Networks, schema.LocalNetwork{Network: name, Interface: network.Interface, Approved: s.isApproved(name)})
			others = collect.Remove(others, name)
		}
	}
	for _, name := range others {
		out.Networks = append(out.Networks, schema.LocalNetwork{Network: name, Approved: true})
	}
	s.mu.Lock()
	found := maps.Clone(s.found)
	if slices.ContainsFunc(out.Networks, func(n schema.LocalNetwork) bool { return n.Approved && n.Interface != "" }) {
		out.Searching, out.Problem = s.searching, s.trouble
	}
	s.mu.Unlock()
	if len(found) > 0 {
		out.Devices = s.describe(found)
	}
	return out
}

// describe keeps to the devices that are still colleagues, and that the user may be shown.
func (s *Service) describe(found map[identity.DeviceID]sighting) []schema.NearbyDevice {
	described := map[identity.DeviceID]schema.NearbyDevice{}
	for _, space := range s.Node.Spaces() {
		status, names := sync.OnceValue(func() replicate.SpaceStatus { st, _ := s.Node.SpaceStatus(space); return st }), sync.OnceValue(func() schema.Names { return s.Names.In(space) })
		for device, seen := range found {
			if !s.isColleagueIn(space, device) || !s.Catalog.ShowsDevice(space, device) {
				continue
			}
			d := described[device]
			d.Connected = d.Connected || !s.reachesHost(status()) && slices.ContainsFunc(status().Peers, func(p replicate.PeerStatus) bool { return p.Device == device })
			if d.Connected || time.Since(seen.heard) < nearFor {
				d.Device, d.Name, d.WrongClock = device.String(), cmp.Or(d.Name, names()[s.Catalog.AuthorsIn(space)(device)]), seen.wrongClock
				described[device] = d
			}
		}
	}
	return append([]schema.NearbyDevice{}, slices.SortedFunc(maps.Values(described), func(a, b schema.NearbyDevice) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device))
	})...)
}

// openScopes returns the scopes of a space in which this device may show where it is. A source's space has none.
// Nor is a guest told, or a reader of a scope that this person has only through a group.
func (s *Service) openScopes(space authority.SpaceID) []authority.ScopeID {
	return slices.DeleteFunc(s.Catalog.ReadableScopes(space), func(id authority.ScopeID) bool {
		in := catalog.RootOf(space)
		in.ID = id
		direct, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
			return visible.GivenDirectly(g, s.Self.Device.Person(), id), nil
		})
		return !direct || s.Catalog.GuestGroup(in) != nil || s.Catalog.IsDiscreet(in)
	})
}

// isColleagueIn reports whether another device now reads one of those.
func (s *Service) isColleagueIn(space authority.SpaceID, device identity.DeviceID) bool {
	scopes := s.openScopes(space)
	is, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		return slices.ContainsFunc(scopes, func(id authority.ScopeID) bool { return g.DeviceLevel(device, id) >= authority.Read }), nil
	})
	return is && device != s.Self.Device.ID()
}

// reachesHost reports whether a space has a way out. One with no hosts has its members' home peers.
func (s *Service) reachesHost(status replicate.SpaceStatus) bool {
	if !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Host }) {
		return s.Mesh.Status().Attached
	}
	return slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Host && p.Connected })
}
