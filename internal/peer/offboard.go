package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/members"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Offboard covers the spaces of every identity. If this device lacks any of the person's spaces,
// the result names them, and comes with an error of [schema.CodeTimeout].
func (c Combined) Offboard(ctx context.Context, req schema.OffboardRequest) (schema.Offboarded, error) {
	mail := c.awaitMail(ctx)
	c.awaitAliases()
	missed := c.unreachedSpaces(ctx) // asked first, so that a space that arrives now is in one list or both
	var closed []authority.SpaceID
	for _, q := range c.Identities() {
		closed = append(closed, q.node.AwaitingLostRecords()...)
	}
	spaces := c.openSpaces()
	person, err := c.resolvePerson(ctx, req.Who)
	if err != nil {
		return schema.Offboarded{}, err
	}
	var suspension schema.Suspension
	var elsewhere error
	var unbarred error
	if !req.DryRun && person != c.device.Person() && c.secrecyOf(person) != members.Source { // First, so that no link lets them in behind the cuts.
		unbarred = c.Peer.Invitations.Bar(person)
	}
	out, err := c.Access.Offboard(ctx, spaces, person, req, func() func(authority.SpaceID) bool {
		suspension, elsewhere = c.suspend(ctx, person, req)
		return func(space authority.SpaceID) bool { return c.Members.Covers(suspension, space) }
	})
	if apitypes.Failed(err) {
		return out, err
	}
	out.Suspension, out.Left, out.Name = suspension, out.Left || len(suspension.Left) > 0, cmp.Or(out.Name, suspension.Name)
	missed = slices.DeleteFunc(missed, func(m schema.OffboardedSpace) bool {
		return slices.ContainsFunc(spaces, func(space authority.SpaceID) bool { return space.String() == m.Space })
	})
	untold, advice := c.mayBeUntold(mail)
	switch out.Spaces = append(out.Spaces, missed...); {
	case err != nil || req.DryRun:
	case len(missed) > 0:
		err = schema.Errorf(schema.CodeTimeout, "that is done in the spaces that this device has, but not in %d more of yours", len(missed)).
			WithHint("run it again on a device that has them")
	case untold != "" && (!req.NoWait || c.device.Chain().IsConfined()):
		err = schema.Errorf(schema.CodeTimeout, "that is done in the spaces that this device has, but %s", untold).WithHint("run it again %s", advice)
	case unbarred != nil:
		err = schema.Errorf(schema.CodeTimeout, "that is done, but an invitation of yours that they hold would still let them in: %v", unbarred).
			WithHint("withdraw those that `harborline invite list` shows as open")
	default:
		err = elsewhere
	}
	if len(closed) > 0 {
		err = schema.Errorf(schema.CodeDamaged, "the spaces %.12s were left out, since this device's disk has lost some of their records; in the others: %v",
			closed, cmp.Or[any](err, "done")).WithHint("run it again once `harborline status` shows them in sync")
	}
	return out, err
}

func (c Combined) isUntold() bool { return !c.device.Chain().IsConfined() && c.mesh.IsShutOutOfLists() }

// mayBeUntold says why this device may not even know of some of the person's spaces, and where to ask instead. Both are empty if it knows of all.
func (c Combined) mayBeUntold(mail mesh.Mail) (why, advice string) {
	switch {
	case c.device.Chain().IsConfined():
		return "it is not told of your others, since it was linked to only some", "on a device that has them all"
	case c.isUntold():
		return "your other devices have yet to tell it of yours", "once one of them has been online"
	case mail != mesh.MailRead:
		return "no community peer has said whether you have more", "once this device is online"
	}
	return "", ""
}

// openSpaces returns those that any identity is in.
func (c Combined) openSpaces() (spaces []authority.SpaceID) {
	for _, q := range c.Identities() {
		for _, space := range q.node.Spaces() {
			if q.catalog.Membership(space) == authority.Member && !q.catalog.Deleted(catalog.RootOf(space)) {
				spaces = append(spaces, space)
			}
		}
	}
	return spaces
}

// suspend is the part of offboarding that reaches the spaces which this person is not in. Any error is of [schema.CodeTimeout].
func (c Combined) suspend(ctx context.Context, person identity.PersonID, req schema.OffboardRequest) (schema.Suspension, error) {
	const done = "that is done in your spaces, but they may be in others"
	none := schema.Suspension{Person: person.String(), State: schema.SuspensionNone}
	if req.OnlyMine || c.secrecyOf(person) == members.Source { // A source's key is for one reporter only.
		return none, nil
	} else if !c.Members.IsKeeper() {
		return none, schema.Errorf(schema.CodeTimeout, done).
			WithHint("only the keepers of the list of members reach those, with this same command; pass --only-mine if your spaces are all that you meant")
	}
	out, err := c.Members.Suspend(ctx, schema.SuspendRequest{Who: person.String(), DryRun: req.DryRun, Waiting: req.Waiting})
	if apitypes.Failed(err) {
		cause := apitypes.Error(err)
		return none, schema.Errorf(schema.CodeTimeout, "%s, and are not suspended: %s", done, cause.Message).WithHint("%s", cause.Hint)
	}
	return out, err
}

// awaitMail waits until this device has heard of the spaces that the person's other devices have listed.
func (c Combined) awaitMail(ctx context.Context) (mail mesh.Mail) {
	if asked := time.Now(); c.mesh.Status().Peers > 0 {
		c.life.Poll(ctx, awaitsync.JoinWait, func() bool {
			mail = c.mesh.CheckMail(asked)
			return mail != mesh.MailAwaited && !c.isUntold()
		})
	}
	return mail
}

// unreachedSpaces describes the person's spaces in which this device can offboard nobody.
func (c Combined) unreachedSpaces(ctx context.Context) (missed []schema.OffboardedSpace) {
	for _, q := range c.Identities() {
		missed = append(missed, c.unreachedIn(ctx, q)...)
	}
	for _, kept := range c.Aliases.table.Get() {
		if c.Aliases.peerOf(kept.Person) == nil {
			missed = append(missed, c.miss(kept.Space, "it is not open on this device"))
		}
	}
	return missed
}

// unreachedIn is unreachedSpaces for one identity.
func (c Combined) unreachedIn(ctx context.Context, q *Peer) (missed []schema.OffboardedSpace) {
	for _, status := range q.spacesAndAwaited() {
		switch space := status.Space; {
		case status.Membership == authority.Member || q.catalog.Deleted(catalog.RootOf(space)) || q.Arrival.IsCancelled(space):
		case q.Devices.IsKeptOff(space, q.device.Chain()):
			missed = append(missed, c.miss(space, "it is kept off this device"))
		case q.catalog.PersonHasAccess(space):
			missed = append(missed, c.miss(space, "it is not open on this device"))
		case status.Membership == authority.Stranger && !q.Joining.IsLost(ctx, space):
			missed = append(missed, c.miss(space, "it has not arrived on this device"))
		}
	}
	return missed
}

func (c Combined) miss(space authority.SpaceID, why string) schema.OffboardedSpace {
	name := cmp.Or(c.holder(space).catalog.LastName(space), space.String()[:input.MinIDPrefix])
	return schema.OffboardedSpace{Space: space.String(), Name: name, Failure: why + ", so offboard them on one that has it"}
}
