package check

import (
	"context"
	"errors"

	"harborline/client"
	"harborline/internal/identity"
)

// loseHosts takes away each of the space's hosts in turn, and then all of them
// by a partition. Writes must go on being saved and delivered, since the leases are fresh.
func (d *drill) loseHosts(ctx context.Context) error {
	if d.run.Control == nil {
		return nil
	}
	space := d.space.String()
	if _, err := d.grant(ctx, d.owner, d.outsider.Card, space, client.Write, d.outsider); err != nil {
		return err
	}
	if _, err := d.write(ctx, d.outsider, space, client.Replicated, d.owner, d.reader); err != nil {
		return err
	}
	for _, host := range d.localHosts {
		if err := d.run.Control.Kill(host.Peer.Device); err != nil {
			return err
		}
		_, err := d.write(ctx, d.owner, space, client.Saved, d.reader, d.outsider)
		d.found.expect(err == nil, NoCentre, "with host %v down: %v", short(host.Peer.Device), err)
		if err := errors.Join(d.run.Control.Restart(ctx, host.Peer.Device), ctx.Err()); err != nil {
			return err
		}
		if err := d.compare(ctx, SameAnswers, host); err != nil {
			return err
		}
		if _, err := d.write(ctx, d.owner, space, client.Replicated); err != nil {
			return err
		}
	}
	err := d.partitioned([]identity.DeviceID{d.owner.Peer.Device, d.reader.Peer.Device}, func() error {
		_, err := d.write(ctx, d.outsider, space, client.Saved)
		d.found.expect(err == nil, NoCentre, "on the hosts' side of a partition: %v", err)
		_, err = d.write(ctx, d.owner, space, client.Local, d.reader)
		d.found.expect(err == nil, NoCentre, "from a writer to a reader with no host in reach: %v", err)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return d.partitioned([]identity.DeviceID{d.owner.Peer.Device, d.outsider.Peer.Device}, func() error {
		_, err := d.write(ctx, d.owner, space, client.Saved, d.outsider)
		d.found.expect(err == nil, NoCentre, "between two writers with no host in reach: %v", err)
		return ctx.Err()
	})
}
