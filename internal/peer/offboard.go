package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Offboard covers the spaces of every identity. If this device lacks any of the person's spaces,
// the result names them, and comes with an error of [schema.CodeTimeout].
func (c Combined) Offboard(ctx context.Context, req schema.OffboardRequest) (schema.Offboarded, error) {
	mail := c.awaitMail(ctx)
	c.awaitAliases()
	missed := c.unreachedSpaces(ctx) // asked first, so that a space that arrives now is in one list or both
	var spaces []authority.SpaceID
	var closed []authority.SpaceID
	for _, q := range c.Identities() {
		closed = append(closed, q.node.AwaitingLostRecords()...)
		for _, space := range q.node.Spaces() {
			if q.catalog.Membership(space) == authority.Member && !q.catalog.Deleted(catalog.RootOf(space)) {
				spaces = append(spaces, space)
			}
		}
	}
	out, err := c.Access.Offboard(ctx, spaces, req)
	missed = slices.DeleteFunc(missed, func(m schema.OffboardedSpace) bool {
		return slices.ContainsFunc(spaces, func(space authority.SpaceID) bool { return space.String() == m.Space })
	})
	switch out.Spaces = append(out.Spaces, missed...); {
	case err != nil || req.DryRun:
	case len(missed) > 0:
		err = schema.Errorf(schema.CodeTimeout, "that is done in the spaces that this device has, but not in %d more of yours", len(missed)).
			WithHint("run it again on a device that has them")
	case c.device.Chain().IsConfined():
		err = schema.Errorf(schema.CodeTimeout, "that is done in the spaces that this device was linked to, but it is not told of your others").
			WithHint("run it again on a device that has them all")
	case mail != mesh.MailRead && !req.NoWait:
		err = schema.Errorf(schema.CodeTimeout, "that is done in the spaces that this device has, but no community peer has said whether you have more").
			WithHint("run it again once this device is online")
	}
	if len(closed) > 0 {
		err = schema.Errorf(schema.CodeDamaged, "the spaces %.12s were left out, since this device's disk has lost some of their records; in the others: %v",
			closed, cmp.Or[any](err, "done")).WithHint("run it again once `harborline status` shows them in sync")
	}
	return out, err
}

// awaitMail waits until this device has heard of the spaces that the person's other devices have listed.
func (c Combined) awaitMail(ctx context.Context) (mail mesh.Mail) {
	if asked := time.Now(); c.mesh.Status().Peers > 0 {
		c.life.Poll(ctx, awaitsync.JoinWait, func() bool {
			mail = c.mesh.CheckMail(asked)
			return mail != mesh.MailAwaited
		})
	}
	return mail
}

// unreachedSpaces describes the person's spaces in which this device can offboard nobody.
func (c Combined) unreachedSpaces(ctx context.Context) (missed []schema.OffboardedSpace) {
	miss := func(space authority.SpaceID, why string) {
		name := cmp.Or(c.holder(space).catalog.LastName(space), space.String()[:input.MinIDPrefix])
		missed = append(missed, schema.OffboardedSpace{Space: space.String(), Name: name, Failure: why + ", so offboard them on one that has it"})
	}
	for _, q := range c.Identities() {
		for _, status := range q.spacesAndAwaited() {
			switch space := status.Space; {
			case status.Membership == authority.Member || q.catalog.Deleted(catalog.RootOf(space)) || q.Arrival.IsCancelled(space):
			case q.Devices.IsKeptOff(space, q.device.Chain()):
				miss(space, "it is kept off this device")
			case q.catalog.PersonHasAccess(space):
				miss(space, "it is not open on this device")
			case status.Membership == authority.Stranger && !q.Joining.IsLost(ctx, space):
				miss(space, "it has not arrived on this device")
			}
		}
	}
	for _, kept := range c.Aliases.table.Get() {
		if c.Aliases.peerOf(kept.Person) == nil {
			miss(kept.Space, "it is not open on this device")
		}
	}
	return missed
}
