package replicate

import (
	"slices"

	"harborline/internal/sync/item"
)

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
