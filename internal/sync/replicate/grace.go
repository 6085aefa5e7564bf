package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// A device that has built on a version unseen keeps it for a while after its thinning or erasure, so that it can still merge exactly.
// With [Config.Settles] it goes as soon as ownwork.go says that the work is settled, whether or not it could be merged.

// beginGrace follows an order's taking effect.
func (o *order) beginGrace() {
	s := o.entry.scope.s
	if o.Extent != item.Thinned && (o.Extent != item.Listed || !s.settles()) || s.settles() && o.entry.own() || !o.takesBaseOfOwnWork() {
		return
	}
	// It could merge while the hosts were deciding, and the two waits together must leave time to converge.
	if o.graceUntil = s.wakeIn(max(mergeGrace-o.took.Sub(o.came), mergeGrace/3)); s.settles() {
		s.outbox.ownWork.add(o.doc)
	}
}

func (o *order) inGrace() bool { return !o.graceUntil.IsZero() }

func (o *order) keepsErased() bool { return o.inGrace() && o.Extent == item.Listed }

func (d *document) keepsErased() bool { return slices.ContainsFunc(d.orders, (*order).keepsErased) }

// awaitsSpared reports whether a version has yet to come that was made from one which is kept.
func (d *document) awaitsSpared() bool {
	absent := func(id item.ID) bool { return d.scope.s.item(id) == nil && !d.erasedID(id) }
	return slices.ContainsFunc(d.orders, func(o *order) bool { return o.inGrace() && slices.ContainsFunc(o.Spared, absent) })
}

// endGrace lets the versions go that were kept.
func (d *document) endGrace() {
	for _, o := range slices.Clone(d.orders) {
		if o.inGrace() {
			o.graceUntil = time.Time{}
			o.condemn()
		}
	}
}

// takesBaseOfOwnWork reports whether this device has written on one of the order's targets, unseen by its author.
// Doubt alone does not tell, since a colleague's salvage may have ended that before the order came.
func (o *order) takesBaseOfOwnWork() bool {
	d := o.doc
	isTarget := func(id item.ID) bool { return slices.Contains(d.ordersOn(id), o) }
	return slices.ContainsFunc(d.versions, func(e *entry) bool {
		return e.own() && !isTarget(e.id) && (e.inDoubt() || !slices.Contains(o.Spared, e.id) && slices.ContainsFunc(d.parentsOf(e), isTarget))
	})
}

// ownWorkIsMerged reports whether that work has been joined with the versions that the order kept, and needs nothing of its targets.
func (o *order) ownWorkIsMerged() bool {
	d := o.doc
	absent := func(id item.ID) bool { return d.scope.s.item(id) == nil }
	return len(d.heads) == 1 && d.heads[0].saved() && d.setAside == 0 && len(d.doubted()) == 0 && len(o.Spared) > 0 && !slices.ContainsFunc(o.Spared, absent)
}
