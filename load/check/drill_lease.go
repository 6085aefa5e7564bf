package check

import (
	"context"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// outlastLease cuts one host off, revokes a reader on the other side, and has that reader go on
// asking the host for a blob until well after the lease. The host's history shows whether it
// served for too long. The lease is made as short as it can be, to keep the run short.
func (d *drill) outlastLease(ctx context.Context) error {
	if d.run.Control == nil || len(d.localHosts) < 3 {
		return nil
	}
	space, lingerer, apart := d.space.String(), newDevice(), d.hosts[len(d.hosts)-1]
	if _, err := d.owner.Client.SetLease(ctx, client.LeaseRequest{Space: space, Length: client.Duration(drillLease)}); err != nil {
		return err
	}
	if _, err := d.grant(ctx, d.owner, lingerer.Card().String(), space, client.Read, nil); err != nil {
		return err
	}
	if _, err := d.write(ctx, d.owner, space, client.Replicated); err != nil {
		return err
	}
	_, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	if err := d.expectServed(ctx, lingerer, apart, heads); err != nil {
		return err
	}
	return d.partitioned([]identity.DeviceID{apart.device}, func() error {
		if err := d.revoke(ctx, lingerer.Person().String()); err != nil {
			return err
		}
		return d.withPuppet(ctx, lingerer, apart, protocol.Quiet, heads, func(p *puppet) error {
			for end := time.Now().Add(drillLease + 10*moment); time.Now().Before(end); {
				p.requests++
				p.say(0, &protocol.Fetch{Request: p.requests, Resource: d.story.Resource, Blob: d.story.blob()})
				_, _ = p.await(ctx, moment, func(protocol.Message) bool { return false }) // only the host's history matters
				if err := await.Sleep(ctx, moment); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
