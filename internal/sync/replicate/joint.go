package replicate

import (
	"slices"

	"harborline/internal/authority"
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

func (o *order) noteLed() {
	for _, id := range slices.Concat(o.Rest, o.Leads) {
		put(&o.entry.scope.s.n.Eraser.leaders, ledOrder{o.entry.signer.device, id}, o)
	}
}

// leader returns nil unless the order is led, by one that is here.
func (o *order) leader() *order {
	if !o.Led {
		return nil
	}
	return o.entry.scope.s.n.Eraser.leaders[ledOrder{o.entry.signer.device, o.entry.id}]
}

// ledIn returns those of some orders that this one leads in a scope.
func (o *order) ledIn(sc *scope, named []item.ID) (led []*order) {
	for _, id := range named {
		if other := sc.erasures.orders[id]; other != nil && other.leader() == o {
			led = append(led, other)
		}
	}
	return led
}

// released applies rule 1.
func (o *order) released() bool {
	leader := o.leader()
	return !o.Led || leader != nil && leader.stage >= enacted || o.hasRelease()
}

func (o *order) hasRelease() bool {
	return slices.ContainsFunc(o.consents(), func(c consent) bool { return c.at.IsZero() && o.takesReleaseFrom(c.by) })
}

func (o *order) takesReleaseFrom(device identity.DeviceID) bool {
	sc := o.entry.scope
	return device == o.entry.signer.device || sc.s.graph.IsHost(device) || sc.s.graph.DeviceLevel(device, sc.id) >= authority.Read
}

// owesRelease reports whether this device should tell those who may not hold the leader that it is in force.
func (o *order) owesRelease() bool {
	leader := o.leader()
	return leader != nil && leader.stage >= enacted && leader.entry.scope != o.entry.scope &&
		o.stage < enacted && !o.hasRelease() && o.takesReleaseFrom(o.entry.scope.s.n.self) && o.backed() && !o.opposed() &&
		(o.entry.own() || leader.entry.scope.s != o.entry.scope.s) // In one space, those who decide hold both.
}

// head returns the leader that has this order among its Rest and rests on the same right, or else the order itself.
func (o *order) head() *order {
	if leader := o.leader(); leader != nil && slices.Contains(leader.Rest, o.entry.id) &&
		leader.doc == o.doc && leader.Extent == o.Extent && leader.byAdmin() == o.byAdmin() {
		return leader
	}
	return o
}

// fellows returns the orders that are judged as one with this, by rule 2, and whether all are here.
func (o *order) fellows() (all []*order, complete bool) {
	head := o.head()
	all = slices.DeleteFunc(head.ledIn(o.entry.scope, head.Rest), func(other *order) bool {
		return other.head() != head || other.reach != noReach
	})
	return append(all, head), len(all) == len(head.Rest)
}

// arrived reports whether the order's fellows are here, with their salvage.
func (o *order) arrived() bool {
	all, complete := o.fellows()
	return complete && !slices.ContainsFunc(all, func(other *order) bool { return !other.salvaged() })
}

// abandoned reports whether the order's leader has no effect here, or is overdue on the device that was to sign it.
func (o *order) abandoned() bool {
	if leader := o.leader(); leader != nil {
		return !o.released() && leader.stage < hidden && (leader.stage == linking || !leader.entry.own() || leader.opposed())
	}
	return !o.released() && o.entry.own() && o.entry.scope.s.n.now.Sub(o.came) > leaderWithin
}

// awaitsLeader reports whether the order's leader may yet come into force.
func (o *order) awaitsLeader() bool {
	leader := o.leader()
	return leader != nil && leader.stage < enacted && !leader.refused()
}

// advanceLed follows a change of the order's stage.
func (o *order) advanceLed() {
	named := slices.Concat(o.Rest, o.Leads)
	if len(named) == 0 {
		return
	}
	for _, s := range o.entry.scope.s.n.order {
		for _, sc := range s.scopes {
			for _, led := range o.ledIn(sc, named) {
				if sc.erasures.retry.start(s, 0); sc == o.entry.scope {
					led.advance()
				}
			}
		}
	}
}
