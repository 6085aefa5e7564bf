package access

import (
	"context"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/schema"
)

// Lease returns a space's lease.
func (s *Service) Lease(space string) (schema.Lease, error) {
	id, err := s.Names.Space(space)
	if err != nil {
		return schema.Lease{}, err
	}
	return catalog.InGraph(s.Node, id, func(g *authority.Graph) (schema.Lease, error) { return apitypes.Lease(g.Lease()), nil })
}

// SetLease changes a space's lease, and waits until that is confirmed.
func (s *Service) SetLease(ctx context.Context, req schema.LeaseRequest) (schema.Lease, error) {
	lease, err := parseLease(req)
	if err != nil {
		return schema.Lease{}, err
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return schema.Lease{}, err
	}
	s.awaitRecords(space, req.Waiting)
	var record *authority.Record
	if err := s.Ledger.Change(space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		record, err = g.SetLease(s.Device, lease)
		return records.One(record, err)
	}); err != nil {
		return schema.Lease{}, err
	}
	out := apitypes.Lease(lease)
	confirmation, err := s.Ledger.ConfirmRecords(ctx, catalog.RootOf(space), req.Waiting, record)
	out.Confirmation = &confirmation
	return out, err
}

func parseLease(req schema.LeaseRequest) (authority.LeaseSeconds, error) {
	const least, most = time.Duration(authority.MinLease) * time.Second, time.Duration(authority.MaxLease) * time.Second
	switch length := time.Duration(req.Length); {
	case req.None && length == 0:
		return authority.NoLease, input.CheckWaiting(req.Waiting)
	case req.None || length < least || length > most || length%time.Second != 0:
		return 0, schema.Errorf(schema.CodeInvalid, "a lease cannot last %v", length).WithHint("give whole seconds from %v to %v, or none", least, most)
	default:
		return authority.LeaseSeconds(length / time.Second), input.CheckWaiting(req.Waiting)
	}
}
