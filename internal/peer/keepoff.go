package peer

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/people/devices"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// KeepOff takes one space from one of this person's devices, or with DryRun says which devices would lose it.
// In a source's space it cuts the alias's keys that the device holds.
func (as *Aliases) KeepOff(ctx context.Context, req schema.KeepOffRequest) (out schema.KeptOff, err error) {
	everyday := as.everyday.Devices
	target, err := everyday.Resolve(req.Device)
	if err != nil {
		return out, err
	}
	q, err := as.everyday.For(req.Space)
	if err != nil {
		return out, err
	}
	space, err := q.Names.Space(req.Space)
	if err != nil {
		return out, err
	}
	x := devices.Exclusion{Space: space, Keys: []identity.Chain{target}, Recovery: func() (*identity.Recovery, error) { return everyday.OwnRecovery(req.Recovery) }}
	holder := identity.Chain.Device
	if q != as.everyday {
		if x, holder = as.inAlias(q, x); len(x.Keys) == 0 {
			return out, schema.Errorf(schema.CodeUnavailable, "nothing was changed: that device has not been given the source's space yet, and still could be").
				WithHint("bring it and the device that linked it online, and run this again")
		}
	}
	chains, err := q.Devices.Excluded(x)
	if err != nil {
		return out, err
	}
	out = schema.KeptOff{Space: space.String(), Device: target.Device().String(), Devices: slices.DeleteFunc(everyday.List(), func(d schema.Device) bool {
		return d.Device != target.Device().String() && !slices.ContainsFunc(chains, func(c identity.Chain) bool { return holder(c).String() == d.Device })
	})}
	if err := q.Devices.CheckKeepsLease(x); err != nil {
		return schema.KeptOff{}, err
	}
	if req.DryRun {
		return out, nil
	}
	confirmation, err := q.Devices.Exclude(ctx, x, req.Waiting)
	if apitypes.Failed(err) {
		return schema.KeptOff{}, err
	}
	if out.Confirmation = &confirmation; err == nil && !req.NoWait && slices.ContainsFunc(out.Devices, func(d schema.Device) bool { return d.This }) {
		err = q.awaitEmptied(ctx, space)
	}
	return out, apitypes.DoneHere(err)
}

// TakeOwnKey is [devices.Service.ReplaceKey] for a device that is about to retire the one that linked it.
// What was kept off its old key is kept off the new one.
func (as *Aliases) TakeOwnKey(ctx context.Context, req schema.RecoveryRequest) (schema.Device, error) {
	p := as.everyday
	return p.Devices.ReplaceKeyAfter(ctx, req, func(recovery *identity.Recovery, successor *identity.Device) error {
		for _, space := range p.node.Spaces() {
			if !p.Devices.IsKeptOff(space, p.device.Chain()) {
				continue
			}
			if err := p.Devices.ExcludeAhead(space, recovery, successor); err != nil {
				return err
			}
		}
		as.mu.Lock()
		defer as.mu.Unlock()
		for _, kept := range as.table.Get() {
			if q := as.peerOf(kept.Person); q != nil && as.wasKeptOff(kept, q) {
				if err := as.keepOffSuccessor(kept, q, recovery, successor); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// keepOffSuccessor gives this device's next key an excluded key of an alias, so that no device owes it another.
func (as *Aliases) keepOffSuccessor(kept keptAlias, q *Peer, recovery *identity.Recovery, successor *identity.Device) error {
	root, err := kept.Open(recovery)
	if err != nil {
		return err
	}
	key, err := alias.Issue(alias.Under(root), successor.Chain())
	if err != nil {
		return err
	}
	device, err := key.Open(successor)
	if err != nil {
		return err
	}
	if kept.Keys = kept.Keys.With(key); kept.Keys.Holder(key.Chain) != successor.ID() {
		return errTooManyKeys
	}
	if err := q.Devices.ExcludeAhead(kept.Space, root, device); err != nil {
		return err
	}
	if err := as.keep(kept); err != nil {
		return err
	}
	return errors.Join(q.handOver(device), as.run(kept)) // The key that it ran is about to be retired.
}

// inAlias turns an exclusion of a device into one of the alias's keys that it holds. holder says whose a key of the alias is.
func (as *Aliases) inAlias(q *Peer, x devices.Exclusion) (_ devices.Exclusion, holder func(identity.Chain) identity.DeviceID) {
	kept, _ := as.table.Lookup(q.device.Person())
	ownRecovery := x.Recovery
	x.Keys = kept.Keys.Under(x.Keys[0].Device()).Topmost().Chains()
	x.Recovery = func() (*identity.Recovery, error) {
		recovery, err := ownRecovery()
		if err != nil {
			return nil, err
		}
		return kept.Open(recovery)
	}
	return x, kept.Keys.Holder
}

// wasKeptOff reports whether an alias's space was taken by name from this device, or from one that linked it.
func (as *Aliases) wasKeptOff(kept keptAlias, q *Peer) (off bool) {
	own := as.everyday.device.Chain()
	_ = q.node.Graph(kept.Space, func(g *authority.Graph) {
		off = slices.ContainsFunc(kept.Keys, func(k alias.Key) bool { return own.Contains(kept.Keys.Holder(k.Chain)) && g.Excluded(k.Chain.Device()) })
	})
	return off
}

// isKeptOff is wasKeptOff for a device that is out of the space.
func (as *Aliases) isKeptOff(kept keptAlias, q *Peer) bool {
	return q.catalog.Membership(kept.Space) != authority.Member && as.wasKeptOff(kept, q)
}

// giveUpKey finishes keeping a space off this device, which had a second key that the other device did not know of.
// It leaves alone a key that another device's stands below.
func (as *Aliases) giveUpKey(kept keptAlias, q *Peer) error {
	x := devices.Exclusion{Space: kept.Space, Keys: []identity.Chain{q.device.Chain()}}
	losing, err := q.Devices.Excluded(x)
	meant := kept.Keys.Under(as.everyday.device.ID()).Chains()
	if err != nil || slices.ContainsFunc(losing, func(c identity.Chain) bool { return !slices.Contains(meant, c) }) {
		return err
	}
	_, err = q.Devices.Exclude(q.life.Ctx, x, schema.Waiting{NoWait: true})
	return err
}

// owedKeys returns the devices to which this one should issue a key of an alias. One that the space
// was kept off is owed none, whatever became of its key. Only current records can tell that.
func (as *Aliases) owedKeys(kept keptAlias, q *Peer) []identity.Chain {
	if q.Devices.IsKeptOff(kept.Space, q.device.Chain()) { // What it issued would be kept off too.
		return nil
	}
	current := q.Access.IsCaughtUp(kept.Space)
	return slices.DeleteFunc(kept.Keys.Owed(as.everyday.device.ID(), as.everyday.Self.Card().Unconfined(), q.Self.Card()), func(holder identity.Chain) bool {
		return slices.ContainsFunc(kept.Keys, func(k alias.Key) bool {
			return kept.Keys.Holder(k.Chain) == holder.Device() && (!current || q.Devices.IsKeptOff(kept.Space, k.Chain))
		})
	})
}

// awaitEmptied waits until this device holds no content of a space that it has lost.
func (p *Peer) awaitEmptied(ctx context.Context, space authority.SpaceID) error {
	emptied := func() bool {
		status, _ := p.node.SpaceStatus(space)
		return status.Bytes == 0 && !status.HandingOver
	}
	if p.life.Poll(ctx, emptyWait, emptied); emptied() {
		return p.Operator.Sync(ctx)
	}
	return schema.Errorf(schema.CodeTimeout, "this device can fetch nothing more of the space, but still holds its copy").
		WithHint("it deletes that once two other peers have all of it; stay online, and check `harborline status`")
}
