package history

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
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

// ErrContentAway is the ErrContentGone of which no erasure is known to be the cause. The bytes may only be late.
var ErrContentAway error = contentAwayError{}

type contentAwayError struct{}

func (contentAwayError) Error() string {
	return "part of its content has not come: it builds on a version that no peer in reach had, which may be late or lost"
}

func (contentAwayError) Unwrap() error { return ErrContentGone }

// doubts is what a document knows of its versions that are in doubt.
type doubts struct {
	// unseenBy has, for each of them, the orders that had not seen it. It holds only while known is set.
	unseenBy map[*Entry][]*Order
	known    bool
	// whole has the versions that a salvage has made whole, and where that is in the store.
	whole map[item.ID]store.Ref
	// short has those for which this device has looked for a blob in vain.
	short map[*Entry]bool
	// mendedBy is the latest part that an order keeps, if that came after the order.
	mendedBy *Entry
}

// reconsider follows a change in the document's orders, or in which items are held or whole.
func (x *doubts) reconsider() { x.known = false }

// overlookedBy works out which orders had not seen a version, held or not. found has the answers so far.
func (d *Document) overlookedBy(id item.ID, found map[item.ID][]*Order) (orders []*Order) {
	if orders, done := found[id]; done {
		return orders
	}
	found[id] = nil // An order can give its targets any parents, and so make a loop.
	var sources []item.ID
	switch e, g := d.Scope.Space.Items[id], d.ghost(id); {
	case d.doubts.whole[id] != 0:
	case e != nil && e.Kind != item.Version:
	case e != nil && d.doubts.known:
		return d.doubts.unseenBy[e]
	case e != nil && e.Doc == d:
		sources = d.namedBy(e)
	case g != nil:
		sources = g.parents
	}
	orders = d.overlooking(id, sources, found)
	found[id] = orders
	return orders
}

// overlooking returns the orders that took away what a version builds on, and did not see to it or to a version between.
func (d *Document) overlooking(id item.ID, sources []item.ID, found map[item.ID][]*Order) (orders []*Order) {
	for _, source := range sources {
		for _, o := range slices.Concat(d.takersOf(source), d.overlookedBy(source, found)) {
			if !slices.Contains(orders, o) && (!o.spares(id) || o.lacksParts(map[*Order]bool{})) {
				orders = append(orders, o)
			}
		}
	}
	return orders
}

// takersOf returns the orders by which an item is absent, or soon will be.
func (d *Document) takersOf(id item.ID) []*Order {
	if orders := d.OrdersOn(id); len(orders) > 0 || !d.IsGhost(id) {
		return orders
	}
	return d.ghost(id).by
}

// spares reports whether the order's author has seen to a version. A host checks that its salvage is there before it acts.
func (o *Order) spares(version item.ID) bool {
	return slices.Contains(o.Spared, version) && (o.Stage != Linking || o.salvaged())
}

// lacksParts reports whether a part that the order keeps has yet to come, or one that another order keeps, which erased a part before that.
func (o *Order) lacksParts(seen map[*Order]bool) bool {
	if len(o.Kept) == 0 || seen[o] {
		return false
	}
	seen[o] = true
	return slices.ContainsFunc(o.Kept, func(id item.ID) bool {
		for o.Entry.Scope.Space.Item(id) != nil {
			if len(o.Doc.needs[id]) == 0 {
				return false
			}
			id = o.Doc.needs[id][0]
		}
		takers := o.Doc.OrdersOn(id)
		return len(takers) == 0 || slices.ContainsFunc(takers, func(other *Order) bool { return other.lacksParts(seen) })
	})
}

// partCame follows the indexing of a part, which versions that came before it may have been waiting for. So they may if an order that only links has named it.
func (d *Document) partCame(e *Entry) {
	if d.ghosts[e.ID] != nil || slices.ContainsFunc(d.Orders, func(o *Order) bool { return slices.Contains(o.Kept, e.ID) }) {
		d.doubts.mendedBy = e
		d.doubts.reconsider()
	}
}

// mends reports whether an item may be what an earlier version was short of.
func (e *Entry) mends() bool {
	return e.Kind == item.Salvage || e.Doc != nil && e.Doc.doubts.mendedBy == e
}

func (d *Document) noteDoubt(e *Entry, orders []*Order) {
	if len(orders) == 0 || d.condemns(e.ID, e.Signer.Device) {
		return
	}
	collect.Put(&d.doubts.unseenBy, e, orders)
	if x := &d.Scope.Erasures; !slices.Contains(x.doubted, d) {
		x.doubted = append(x.doubted, d)
		x.Retry.Start(d.Scope.Space.effects.WakeIn(pace.RetryEvery))
	}
}

// judge follows the arrival of a version. One that has a ghost was named by an order that has no power over it.
func (d *Document) judge(e *Entry) {
	switch {
	case d.ghosts[e.ID] != nil:
		d.relink()
		d.doubts.reconsider()
	case d.Haunted() && d.doubts.known && d.doubts.whole[e.ID] == 0:
		d.noteDoubt(e, d.overlooking(e.ID, d.namedBy(e), map[item.ID][]*Order{}))
	}
}

func (d *Document) judgeAll() {
	if d.doubts.known || !d.Haunted() && len(d.doubts.unseenBy) == 0 {
		return
	}
	former, found := d.doubts.unseenBy, map[item.ID][]*Order{}
	d.doubts.unseenBy = nil
	for _, e := range d.Versions {
		d.noteDoubt(e, d.overlookedBy(e.ID, found))
	}
	d.doubts.known = true
	if len(d.Heads) > 1 && slices.ContainsFunc(d.Heads, func(e *Entry) bool { return (former[e] == nil) != (d.doubts.unseenBy[e] == nil) }) {
		d.AnnounceChange()
	}
	for e := range former {
		if d.doubts.unseenBy[e] == nil {
			delete(d.doubts.short, e)
			d.Scope.Space.n.process.StateChanged(e)
		}
	}
}

// InDoubt reports whether the item is a version that may lack blobs because of an erasure.
func (e *Entry) InDoubt() bool {
	if e.Kind != item.Version {
		return false
	}
	e.Doc.judgeAll()
	return e.Doc.doubts.unseenBy[e] != nil
}

// Doubted returns the versions that are in doubt, in the order that they came.
func (d *Document) Doubted() []*Entry {
	if d.judgeAll(); len(d.doubts.unseenBy) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.Versions), func(e *Entry) bool { return d.doubts.unseenBy[e] == nil })
}

// SoundFirst returns the heads with those in doubt last, so that one which may never be read hides no other.
func (d *Document) SoundFirst() []*Entry {
	if len(d.Heads) < 2 || !slices.ContainsFunc(d.Heads, (*Entry).InDoubt) {
		return d.Heads
	}
	sound := slices.DeleteFunc(slices.Clone(d.Heads), (*Entry).InDoubt)
	return append(sound, slices.DeleteFunc(slices.Clone(d.Heads), func(e *Entry) bool { return !e.InDoubt() })...)
}

// SurelyWhole reports whether, as far as erasures go, this node has on its disk all that an item needs.
func (e *Entry) SurelyWhole() bool {
	if e.Kind != item.Version || !e.Doc.Haunted() {
		return true
	}
	x, durable := &e.Doc.doubts, e.Scope.Space.n.disk.Durable()
	return !e.InDoubt() && x.whole[e.ID] <= durable && (x.mendedBy == nil || x.mendedBy.Ref <= durable) && len(e.AwaitedSalvage()) == 0
}

// AwaitedSalvage returns the salvage that a version may need, and that is not yet on this node's disk.
func (e *Entry) AwaitedSalvage() (awaited []item.ID) {
	if e.Kind != item.Version || !e.Doc.Haunted() {
		return nil
	}
	s := e.Scope.Space
	for _, o := range e.Scope.Erasures.Open {
		if o.Doc != e.Doc || o.Stage == Proposed {
			continue
		}
		for _, id := range o.salvage {
			if held := s.Item(id); held != nil && held.Ref > s.n.disk.Durable() || held == nil && o.Stage >= Enacted && !e.Doc.ErasedID(id) {
				awaited = append(awaited, id)
			}
		}
	}
	return awaited
}

// mayMend reports whether an erased item's blobs could help to make a version whole. They cannot if this device has
// found every such version short of others. No saved write is lost by that, since whoever saved it has all its blobs.
func (d *Document) mayMend(id item.ID) bool {
	return d.anyUnspared(id, func(version *Entry) bool { return !d.doubts.short[version] || len(version.AwaitedSalvage()) > 0 })
}

// anyUnspared reports whether a test passes for some version in doubt, of which an item's erasers knew nothing.
func (d *Document) anyUnspared(id item.ID, test func(version *Entry) bool) bool {
	if d.judgeAll(); len(d.doubts.unseenBy) == 0 {
		return false
	}
	for _, o := range d.OrdersOn(id) {
		for version := range d.doubts.unseenBy {
			if o.Stage >= Enacted && !o.spares(version.ID) && test(version) {
				return true
			}
		}
	}
	return false
}

// keptFor returns the versions in doubt for whose sake there is a blind copy of one of the order's targets.
func (o *Order) keptFor() []item.ID {
	if !slices.ContainsFunc(o.Targets, func(t item.Target) bool { return o.Doc.HasCopyOf(t.ID) }) {
		return nil
	}
	return IDs(o.Doc.Doubted())
}

// LacksContent reports whether this device has found a version to be short of blobs.
func (e *Entry) LacksContent() bool { return e.InDoubt() && e.Doc.doubts.short[e] }

// InDoubt reports whether a version may lack blobs because of an erasure.
func (er *Eraser) InDoubt(space authority.SpaceID, version item.ID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	e, err := n.Readable(space, version)
	return err == nil && e.InDoubt()
}

// Examined takes the outcome of a look for all the blobs of a version in doubt. Those who wait for one that is short are told.
func (er *Eraser) Examined(space authority.SpaceID, version item.ID, outcome error) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	if e, err := n.Readable(space, version); err == nil && e.InDoubt() {
		collect.Put(&e.Doc.doubts.short, e, errors.Is(outcome, ErrContentGone))
		n.process.StateChanged(e)
	}
}
