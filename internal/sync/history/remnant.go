package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
)

// A remnant is an erased item whose blobs a version in doubt may need. No peer destroys one. It stays in limbo until
// the doubt ends, or a blind salvage has all its blobs. The copy has no names or keys, and an admin's device trims it later.
//
// A host or a writer makes that copy itself. Any other peer offers its remnants to a keeper: a host, or where there are
// none a writer. One that has lost the scope hears of no erasures, so a keeper that finds a version of its hand-over
// in doubt says Short, is offered all of the document, and says Gone of each erased item once the copy is on its disk.

// MayNeed reports whether a version in doubt may use the blobs of an erased item, for all that its erasers knew.
func (d *Document) MayNeed(id item.ID) bool {
	return d.anyUnspared(id, func(*Entry) bool { return true })
}

// HasCopyOf reports whether a blind salvage has all the blobs of an erased item.
func (d *Document) HasCopyOf(id item.ID) bool {
	return slices.ContainsFunc(d.Copies[id], func(e *Entry) bool { return !e.Erased })
}

// IsRemnant reports whether the item is erased, and its blobs have to stay.
func (e *Entry) IsRemnant() bool {
	return e.Erased && e.Doc != nil && e.Doc.Find(e.ID) == e && e.BlobSize() > 0 && !e.Bare() && !e.Damaged && e.Doc.mayMend(e.ID) && !e.Doc.HasCopyOf(e.ID)
}

// Remnants returns those of its items that are.
func (d *Document) Remnants() (list []*Entry) {
	for _, e := range d.Scope.Erasures.Limbo {
		if e.Doc == d && e.IsRemnant() {
			list = append(list, e)
		}
	}
	return list
}

// IsKeeper reports whether a device may copy the scope's remnants.
func (sc *Scope) IsKeeper(device identity.DeviceID) bool {
	g := sc.Space.auth.Graph()
	return g.IsHost(device) || len(g.Hosts()) == 0 && g.DeviceLevel(device, sc.ID) >= authority.Write
}

// seeToRemnants has this node copy them, or else asks keepers to.
func (d *Document) seeToRemnants() {
	sc := d.Scope
	if sc.VouchLevel() != authority.None {
		d.Announce(observe.SalvageWanted, nil)
		return
	}
	offer := IDs(slices.Concat(d.Doubted(), d.Remnants()))
	sc.Space.effects.OfferToKeepers(sc, offer)
}

// CopyBlind publishes a blind salvage of an item's blobs.
func (d *Document) CopyBlind(of *item.Item, blobs []byte) (err error) {
	sc := d.Scope
	body := item.BlindCopy(of, IDs(d.Doubted()))
	if body.Stamp, err = sc.Stamp(sc.VouchLevel()); err != nil {
		return err
	}
	it, err := item.Sign(sc.Space.n.cfg.Device, body)
	if err != nil {
		return err
	}
	defer sc.Space.n.disk.WantSync()
	return sc.Space.effects.Publish(it, blobs, len(blobs) > item.TargetPayload)
}

// ErasedForGood reports whether an order that is in force takes an item.
func (d *Document) ErasedForGood(it *item.Item) bool {
	return slices.ContainsFunc(d.OrdersOn(it.ID), func(o *Order) bool { return o.Stage >= Enacted && o.reaches(it.Author) })
}
