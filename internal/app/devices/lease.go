package devices

import (
	"harborline/internal/app/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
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
