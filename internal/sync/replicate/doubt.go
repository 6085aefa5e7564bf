package replicate

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// A version is in doubt if it builds, at any remove, on an item that an order took away without having seen
// it. It may use blobs that are gone. Only a writer who has read its manifest, and has copied all that it
// borrows into a salvage, ends the doubt. Nothing else does, and so no passing of time. A version
// that the order had seen is in doubt too, until the parts have come that only erased items named.
//
// Doubt follows from the items held and not from the order in which they came, so peers agree about it.
// While it lasts:
//
//  1. no holder of the scope gets a receipt for it, nor its author, so it is not called saved;
//  2. no peer destroys an erased item's blobs before they have a copy (remnant.go), unless it
//     has read the manifest, and knows that what it holds is not enough.

// ErrContentGone is a version that builds on one which was erased or lost, and needs bytes that no peer in reach has.
var ErrContentGone = fmt.Errorf("part of its content was %w: it builds on a version that was erased or lost", ErrNotFound)

// doubts is what a document knows of its versions that are in doubt.
type doubts struct {
	// unseenBy has, for each of them, the orders that had not seen it. It holds only while known is set.
	unseenBy map[*entry][]*order
	known    bool
	// whole has the versions that a salvage has made whole, and where that is in the store.
	whole map[item.ID]store.Ref
	// short has those for which this device has looked for a blob in vain.
	short map[*entry]bool
	// mendedBy is the latest part that an order keeps, if that came after the order.
	mendedBy *entry
}

// reconsider follows a change in the document's orders, or in which items are held or whole.
func (x *doubts) reconsider() { x.known = false }

// overlookedBy works out which orders had not seen a version, held or not. found has the answers so far.
func (d *document) overlookedBy(id item.ID, found map[item.ID][]*order) (orders []*order) {
	if orders, done := found[id]; done {
		return orders
	}
	found[id] = nil // An order can give its targets any parents, and so make a loop.
	var sources []item.ID
	switch e, g := d.scope.s.items[id], d.ghost(id); {
	case d.doubts.whole[id] != 0:
	case e != nil && e.kind != item.Version:
	case e != nil && d.doubts.known:
		return d.doubts.unseenBy[e]
	case e != nil && e.doc == d:
		sources = d.namedBy(e)
	case g != nil:
		sources = g.parents
	}
	orders = d.overlooking(id, sources, found)
	found[id] = orders
	return orders
}

// overlooking returns the orders that took away what a version builds on, and did not see to it or to a version between.
func (d *document) overlooking(id item.ID, sources []item.ID, found map[item.ID][]*order) (orders []*order) {
	for _, source := range sources {
		for _, o := range slices.Concat(d.takersOf(source), d.overlookedBy(source, found)) {
			if !slices.Contains(orders, o) && (!o.spares(id) || o.lacksParts(map[*order]bool{})) {
				orders = append(orders, o)
			}
		}
	}
	return orders
}

// takersOf returns the orders by which an item is absent, or soon will be.
func (d *document) takersOf(id item.ID) []*order {
	if orders := d.ordersOn(id); len(orders) > 0 || !d.isGhost(id) {
		return orders
	}
	return d.ghost(id).by
}

// spares reports whether the order's author has seen to a version. A host checks that its salvage is there before it acts.
func (o *order) spares(version item.ID) bool {
	return slices.Contains(o.Spared, version) && (o.stage != linking || o.salvaged())
}

// lacksParts reports whether a part that the order keeps has yet to come, or one that another order keeps, which erased a part before that.
func (o *order) lacksParts(seen map[*order]bool) bool {
	if len(o.Kept) == 0 || seen[o] {
		return false
	}
	seen[o] = true
	return slices.ContainsFunc(o.Kept, func(id item.ID) bool {
		for o.entry.scope.s.item(id) != nil {
			if len(o.doc.needs[id]) == 0 {
				return false
			}
			id = o.doc.needs[id][0]
		}
		takers := o.doc.ordersOn(id)
		return len(takers) == 0 || slices.ContainsFunc(takers, func(other *order) bool { return other.lacksParts(seen) })
	})
}

// partCame follows the indexing of a part, which versions that came before it may have been waiting for.
func (d *document) partCame(e *entry) {
	if slices.ContainsFunc(d.orders, func(o *order) bool { return slices.Contains(o.Kept, e.id) }) {
		d.doubts.mendedBy = e
		d.doubts.reconsider()
	}
}

// mends reports whether an item may be what an earlier version was short of.
func (e *entry) mends() bool {
	return e.kind == item.Salvage || e.doc != nil && e.doc.doubts.mendedBy == e
}

func (d *document) noteDoubt(e *entry, orders []*order) {
	if len(orders) == 0 || d.condemns(e.id, e.signer.device) {
		return
	}
	put(&d.doubts.unseenBy, e, orders)
	if x := &d.scope.erasures; !slices.Contains(x.doubted, d) {
		x.doubted = append(x.doubted, d)
		x.retry.start(d.scope.s, retryEvery)
	}
}

// judge follows the arrival of a version. One that has a ghost was named by an order that has no power over it.
func (d *document) judge(e *entry) {
	switch {
	case d.ghosts[e.id] != nil:
		d.relink()
		d.doubts.reconsider()
	case d.haunted() && d.doubts.known && d.doubts.whole[e.id] == 0:
		d.noteDoubt(e, d.overlooking(e.id, d.namedBy(e), map[item.ID][]*order{}))
	}
}

func (d *document) judgeAll() {
	if d.doubts.known || !d.haunted() && len(d.doubts.unseenBy) == 0 {
		return
	}
	former, found := d.doubts.unseenBy, map[item.ID][]*order{}
	d.doubts.unseenBy = nil
	for _, e := range d.versions {
		d.noteDoubt(e, d.overlookedBy(e.id, found))
	}
	d.doubts.known = true
	if len(d.heads) > 1 && slices.ContainsFunc(d.heads, func(e *entry) bool { return (former[e] == nil) != (d.doubts.unseenBy[e] == nil) }) {
		d.announceChange()
	}
	for e := range former {
		if d.doubts.unseenBy[e] == nil {
			delete(d.doubts.short, e)
			d.scope.s.n.Writes.awaited[e].fire()
		}
	}
}

func (e *entry) inDoubt() bool {
	if e.kind != item.Version {
		return false
	}
	e.doc.judgeAll()
	return e.doc.doubts.unseenBy[e] != nil
}

// doubted returns the versions that are in doubt, in the order that they came.
func (d *document) doubted() []*entry {
	if d.judgeAll(); len(d.doubts.unseenBy) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.versions), func(e *entry) bool { return d.doubts.unseenBy[e] == nil })
}

// soundFirst returns the heads with those in doubt last, so that one which may never be read hides no other.
func (d *document) soundFirst() []*entry {
	if len(d.heads) < 2 || !slices.ContainsFunc(d.heads, (*entry).inDoubt) {
		return d.heads
	}
	sound := slices.DeleteFunc(slices.Clone(d.heads), (*entry).inDoubt)
	return append(sound, slices.DeleteFunc(slices.Clone(d.heads), func(e *entry) bool { return !e.inDoubt() })...)
}

// surelyWhole reports whether, as far as erasures go, this node has on its disk all that an item needs.
func (e *entry) surelyWhole() bool {
	if e.kind != item.Version || !e.doc.haunted() {
		return true
	}
	x, durable := &e.doc.doubts, e.scope.s.n.disk.durable
	return !e.inDoubt() && x.whole[e.id] <= durable && (x.mendedBy == nil || x.mendedBy.ref <= durable) && len(e.awaitedSalvage()) == 0
}

// awaitedSalvage returns the salvage that a version may need, and that is not yet on this node's disk.
func (e *entry) awaitedSalvage() (awaited []item.ID) {
	if e.kind != item.Version || !e.doc.haunted() {
		return nil
	}
	s := e.scope.s
	for _, o := range e.scope.erasures.open {
		if o.doc != e.doc || o.stage == proposed {
			continue
		}
		for _, id := range o.salvage {
			if held := s.item(id); held != nil && held.ref > s.n.disk.durable || held == nil && o.stage >= enacted && !e.doc.erasedID(id) {
				awaited = append(awaited, id)
			}
		}
	}
	return awaited
}

// mayMend reports whether an erased item's blobs could help to make a version whole. They cannot if this device has
// found every such version short of others. No saved write is lost by that, since whoever saved it has all its blobs.
func (d *document) mayMend(id item.ID) bool {
	return d.anyUnspared(id, func(version *entry) bool { return !d.doubts.short[version] || len(version.awaitedSalvage()) > 0 })
}

// anyUnspared reports whether a test passes for some version in doubt, of which an item's erasers knew nothing.
func (d *document) anyUnspared(id item.ID, test func(version *entry) bool) bool {
	if d.judgeAll(); len(d.doubts.unseenBy) == 0 {
		return false
	}
	for _, o := range d.ordersOn(id) {
		for version := range d.doubts.unseenBy {
			if o.stage >= enacted && !o.spares(version.id) && test(version) {
				return true
			}
		}
	}
	return false
}

// keptFor returns the versions in doubt for whose sake there is a blind copy of one of the order's targets.
func (o *order) keptFor() []item.ID {
	if !slices.ContainsFunc(o.Targets, func(t item.Target) bool { return o.doc.hasCopyOf(t.ID) }) {
		return nil
	}
	return ids(o.doc.doubted())
}

// mayConfirm reports whether erasures allow a receipt for an item. A peer that is handing over gets
// one for another's version in doubt, having first been asked for all that it has of the document.
func (rs *remnants) mayConfirm(e *entry) bool {
	c := rs.channel
	if rs.askFor(e); e.surelyWhole() || c.shares(e.scope.main) {
		return e.surelyWhole()
	}
	awaited := e.awaitedSalvage()
	if absent := slices.DeleteFunc(slices.Clone(awaited), func(id item.ID) bool { return c.space.item(id) != nil }); len(absent) > 0 {
		c.want(absent) // A hand-over offers only versions, and no comparison will bring the rest.
	}
	if e.signer.device == c.link.peer { // Its author has lost the scope, and can do nothing more for it.
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{e.id}})
		return false
	}
	return len(awaited) == 0
}

// lacksContent reports whether this device has found a version to be short of blobs.
func (e *entry) lacksContent() bool { return e.inDoubt() && e.doc.doubts.short[e] }

// InDoubt reports whether a version may lack blobs because of an erasure.
func (er *Eraser) InDoubt(space authority.SpaceID, version item.ID) bool {
	n := er.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, version)
	return err == nil && e.inDoubt()
}

// Examined takes the outcome of a look for all the blobs of a version in doubt. Those who wait for one that is short are told.
func (er *Eraser) Examined(space authority.SpaceID, version item.ID, outcome error) {
	n := er.node
	n.lock()
	defer n.unlock()
	if e, err := n.readable(space, version); err == nil && e.inDoubt() {
		put(&e.doc.doubts.short, e, errors.Is(outcome, ErrContentGone))
		n.Writes.awaited[e].fire()
	}
}
