package devices

import (
	"harborline/internal/app/describe"
	"harborline/internal/app/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// takeOverLease signs a long lease again before the device that set it is cut, which would end it. Nothing may hold up that cut.
func (s *Service) takeOverLease(space authority.SpaceID, leaving identity.DeviceID) {
	if !s.canTakeOverLease(space, leaving) {
		return
	}
	s.Life.LogFailure("keeping a lease", s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if !g.LeaseRestsOn(leaving) {
			return nil, nil
		}
		return records.One(g.SetLease(s.Device, g.Lease()))
	}))
}

// leaseAtStake returns the long lease that would end with a device, if there is one.
func (s *Service) leaseAtStake(space authority.SpaceID, leaving identity.DeviceID) (lease *schema.Lease) {
	_ = s.Node.Graph(space, func(g *authority.Graph) { // A space that has gone has none.
		if g.LeaseRestsOn(leaving) {
			lease = new(describe.Lease(g.Lease()))
		}
	})
	return lease
}

func (s *Service) canTakeOverLease(space authority.SpaceID, leaving identity.DeviceID) bool {
	return s.Catalog.Owns(space) && !s.Device.Chain().Contains(leaving)
}

// LeaseEndedBy returns the long lease that this device could not keep through an exclusion, if there is one.
func (s *Service) LeaseEndedBy(x Exclusion) *schema.Lease {
	for _, key := range x.Keys {
		if lease := s.leaseAtStake(x.Space, key.Device()); lease != nil && !s.canTakeOverLease(x.Space, key.Device()) {
			return lease
		}
	}
	return nil
}
