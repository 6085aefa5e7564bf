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
	if !s.Catalog.Owns(space) || s.Device.Chain().Contains(leaving) {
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
