package devices

import (
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/spaces/records"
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
			lease = new(apitypes.Lease(g.Lease()))
		}
	})
	return lease
}

func (s *Service) canTakeOverLease(space authority.SpaceID, leaving identity.DeviceID) bool {
	return s.Catalog.Owns(space) && !s.Device.Chain().Contains(leaving)
}

// CheckKeepsLease refuses an exclusion that would end a long lease, since a device that cuts itself cannot sign it again.
func (s *Service) CheckKeepsLease(x Exclusion) error {
	for _, key := range x.Keys {
		if s.leaseAtStake(x.Space, key.Device()) != nil && !s.canTakeOverLease(x.Space, key.Device()) {
			return schema.Errorf(schema.CodeConflict, "nothing was changed: the space's long lease would end with the device that set it").
				WithHint("do this from another of your devices, or first have another device or owner set the lease again; to give it up, run `harborline space lease SPACE 60s`")
		}
	}
	return nil
}
