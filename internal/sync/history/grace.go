package history

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// A device that has built on a version unseen keeps it for a while after its thinning or erasure, so that it can still merge exactly.
// With [Config.Settles] it goes as soon as [Effects.Withholds] says that the work is settled, whether or not it could be merged.

// beginGrace follows an order's taking effect.
func (o *Order) beginGrace() {
	s := o.Entry.Scope.Space
	if o.Extent != item.Thinned && (o.Extent != item.Listed || !s.Settles()) || s.Settles() && o.Entry.Own() || !o.takesBaseOfOwnWork() {
		return
	}
	// It could merge while the hosts were deciding, and the two waits together must leave time to converge.
	if o.graceUntil = s.effects.WakeIn(max(mergeGrace-o.Took.Sub(o.came), mergeGrace/3)); s.Settles() {
		s.effects.Unsettled(o.Doc)
	}
}

// InGrace reports whether the order's targets stay for now.
func (o *Order) InGrace() bool { return !o.graceUntil.IsZero() }

// KeepsErased is InGrace for an order that a person asked for.
func (o *Order) KeepsErased() bool { return o.InGrace() && o.Extent == item.Listed }

// KeepsErased reports whether any of its orders does.
func (d *Document) KeepsErased() bool { return slices.ContainsFunc(d.Orders, (*Order).KeepsErased) }

// AwaitsSpared reports whether a version has yet to come that was made from one which is kept.
func (d *Document) AwaitsSpared() bool {
	absent := func(id item.ID) bool { return d.Scope.Space.Item(id) == nil && !d.ErasedID(id) }
	return slices.ContainsFunc(d.Orders, func(o *Order) bool { return o.InGrace() && slices.ContainsFunc(o.Spared, absent) })
}

// EndGrace lets the versions go that were kept.
func (d *Document) EndGrace() {
	for _, o := range slices.Clone(d.Orders) {
		if o.InGrace() {
			o.graceUntil = time.Time{}
			o.condemn()
		}
	}
}

// takesBaseOfOwnWork reports whether this device has written on one of the order's targets, unseen by its author.
// Doubt alone does not tell, since a colleague's salvage may have ended that before the order came.
func (o *Order) takesBaseOfOwnWork() bool {
	d := o.Doc
	isTarget := func(id item.ID) bool { return slices.Contains(d.OrdersOn(id), o) }
	return slices.ContainsFunc(d.Versions, func(e *Entry) bool {
		return e.Own() && !isTarget(e.ID) && (e.InDoubt() || !slices.Contains(o.Spared, e.ID) && slices.ContainsFunc(d.parentsOf(e), isTarget))
	})
}

// ownWorkIsMerged reports whether that work has been merged with the versions that the order kept, and needs nothing of its targets.
func (o *Order) ownWorkIsMerged() bool {
	d := o.Doc
	absent := func(id item.ID) bool { return d.Scope.Space.Item(id) == nil }
	return len(d.Heads) == 1 && d.Heads[0].Saved() && d.SetAside == 0 && len(d.Doubted()) == 0 && len(o.Spared) > 0 && !slices.ContainsFunc(o.Spared, absent)
}
