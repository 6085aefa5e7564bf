package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// One request can take several orders: for a long history, for comments, and for what a move left in another scope.
// The last to be signed is their leader, and names the others. Nothing is destroyed unless it comes into force:
//
//  1. nobody goes first with a led order until its leader is in force there, or a member that holds both scopes says so;
//  2. the orders for the leader's own document are judged as one, and then follow it whatever has come since;
//  3. a led order hides only while its leader does. Its signer refuses it once the leader is refused, or was never signed.

// ledOrder names an order. Only its own signer can lead it.
type ledOrder struct {
	signer identity.DeviceID
	id     item.ID
}

func (o *Order) noteLed() {
	for _, id := range slices.Concat(o.Rest, o.Leads) {
		collect.Put(&o.Entry.Scope.Space.n.leaders, ledOrder{o.Entry.Signer.Device, id}, o)
	}
}

// leader returns nil unless the order is led, by one that is here.
func (o *Order) leader() *Order {
	if !o.Led {
		return nil
	}
	return o.Entry.Scope.Space.n.leaders[ledOrder{o.Entry.Signer.Device, o.Entry.ID}]
}

// ledIn returns those of some orders that this one leads in a scope.
func (o *Order) ledIn(sc *Scope, named []item.ID) (led []*Order) {
	for _, id := range named {
		if other := sc.Erasures.Orders[id]; other != nil && other.leader() == o {
			led = append(led, other)
		}
	}
	return led
}

// released applies rule 1.
func (o *Order) released() bool {
	leader := o.leader()
	return !o.Led || leader != nil && leader.Stage >= Enacted || o.hasRelease()
}

func (o *Order) hasRelease() bool {
	return slices.ContainsFunc(o.consents(), func(c consent) bool { return c.at.IsZero() && o.takesReleaseFrom(c.by) })
}

func (o *Order) takesReleaseFrom(device identity.DeviceID) bool {
	sc := o.Entry.Scope
	return device == o.Entry.Signer.Device || sc.Space.auth.Graph().IsHost(device) || sc.Space.auth.Graph().DeviceLevel(device, sc.ID) >= authority.Read
}

// owesRelease reports whether this device should tell those who may not hold the leader that it is in force.
func (o *Order) owesRelease() bool {
	leader := o.leader()
	return leader != nil && leader.Stage >= Enacted && leader.Entry.Scope != o.Entry.Scope &&
		o.Stage < Enacted && !o.hasRelease() && o.takesReleaseFrom(o.Entry.Scope.Space.n.self) && o.backed() && !o.opposed() &&
		(o.Entry.Own() || leader.Entry.Scope.Space != o.Entry.Scope.Space) // In one space, those who decide hold both.
}

// head returns the leader that has this order among its Rest and rests on the same right, or else the order itself.
func (o *Order) head() *Order {
	if leader := o.leader(); leader != nil && slices.Contains(leader.Rest, o.Entry.ID) &&
		leader.Doc == o.Doc && leader.Extent == o.Extent && leader.byAdmin() == o.byAdmin() {
		return leader
	}
	return o
}

// fellows returns the orders that are judged as one with this, by rule 2, and whether all are here.
func (o *Order) fellows() (all []*Order, complete bool) {
	head := o.head()
	all = slices.DeleteFunc(head.ledIn(o.Entry.Scope, head.Rest), func(other *Order) bool {
		return other.head() != head || other.reach != noReach
	})
	return append(all, head), len(all) == len(head.Rest)
}

// judgeReach finds out whether a writer's order overreaches. That reads all its fellows' targets, so their head does it for them.
func (o *Order) judgeReach() {
	if head := o.head(); head != o {
		o.overreached = head.overreached
	} else if o.Extent == item.Listed && o.harm() == overreach {
		fellows, _ := o.fellows()
		for _, fellow := range fellows {
			fellow.overreached = true
		}
	}
}

// awaitsRecall reports whether the order is one of several, and its document is still being recalled. It would otherwise be judged again after every page.
func (o *Order) awaitsRecall() bool {
	return o.Stage == Proposed && (o.Led || len(o.Rest) > 0) && !o.Entry.Own() &&
		slices.ContainsFunc(o.Entry.Scope.Erasures.Open, func(other *Order) bool { return other.Doc == o.Doc && other.reach != noReach })
}

// hidesWithHead reports whether the order's harm is left to its head, whose withdrawal has it looked at again.
func (o *Order) hidesWithHead() bool {
	head := o.head()
	return head != o && o.Stage == Hidden && head.Stage >= Hidden
}

// arrived reports whether the order's fellows are here, with their salvage.
func (o *Order) arrived() bool {
	all, complete := o.fellows()
	return complete && !slices.ContainsFunc(all, func(other *Order) bool { return !other.salvaged() })
}

// abandoned reports whether the order's leader has no effect here, or is overdue on the device that was to sign it.
func (o *Order) abandoned() bool {
	if leader := o.leader(); leader != nil {
		return !o.released() && leader.Stage < Hidden && (leader.Stage == Linking || !leader.Entry.Own() || leader.opposed())
	}
	return !o.released() && o.Entry.Own() && o.Entry.Scope.Space.n.process.Now().Sub(o.came) > leaderWithin
}

// awaitsLeader reports whether the order's leader may yet come into force.
func (o *Order) awaitsLeader() bool {
	leader := o.leader()
	return leader != nil && leader.Stage < Enacted && !leader.refused()
}

// advanceLed follows a change of the order's stage.
func (o *Order) advanceLed() {
	named := slices.Concat(o.Rest, o.Leads)
	if len(named) == 0 {
		return
	}
	for _, s := range o.Entry.Scope.Space.n.order {
		for _, sc := range s.Scopes {
			for _, led := range o.ledIn(sc, named) {
				if sc.Erasures.Retry.Start(s.effects.WakeIn(0)); sc == o.Entry.Scope {
					led.advance()
				}
			}
		}
	}
}
