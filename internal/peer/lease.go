package peer

import (
	"context"
	"time"

	"harborline/client"
	"harborline/internal/authority"
)

// Lease returns a space's lease.
func (p *Peer) Lease(space string) (client.Lease, error) {
	id, err := p.resolveSpace(space)
	if err != nil {
		return client.Lease{}, err
	}
	return inGraph(p, id, func(g *authority.Graph) (client.Lease, error) { return describeLease(g.Lease()), nil })
}

func describeLease(lease authority.LeaseSeconds) client.Lease {
	if lease == authority.NoLease {
		return client.Lease{}
	}
	return client.Lease{Seconds: int(lease)}
}

// SetLease changes a space's lease, and waits until that is confirmed.
func (p *Peer) SetLease(ctx context.Context, req client.LeaseRequest) (client.Lease, error) {
	lease, err := parseLease(req)
	if err != nil {
		return client.Lease{}, err
	}
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return client.Lease{}, err
	}
	var record *authority.Record
	if err := p.change(space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		record, err = g.SetLease(p.device, lease)
		return one(record, err)
	}); err != nil {
		return client.Lease{}, err
	}
	out := describeLease(lease)
	confirmation, err := p.confirmRecords(ctx, rootOf(space), req.Waiting, record)
	out.Confirmation = &confirmation
	return out, err
}

func parseLease(req client.LeaseRequest) (authority.LeaseSeconds, error) {
	const least, most = time.Duration(authority.MinLease) * time.Second, time.Duration(authority.MaxLease) * time.Second
	switch length := time.Duration(req.Length); {
	case req.None && length == 0:
		return authority.NoLease, checkWaiting(req.Waiting)
	case req.None || length < least || length > most || length%time.Second != 0:
		return 0, client.Errorf(client.CodeInvalid, "a lease cannot last %v", length).WithHint("give whole seconds from %v to %v, or none", least, most)
	default:
		return authority.LeaseSeconds(length / time.Second), checkWaiting(req.Waiting)
	}
}
