package history

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// SharedGhost looks for an erased or thinned version that one of a and one of b were both made from,
// directly or through other such versions. It returns the devices that had those removed, and none if there is no such version.
func (er *Eraser) SharedGhost(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, a, b []item.ID) (removers map[identity.DeviceID]bool) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || sc.Space.Documents[resource] == nil {
		return nil
	}
	d := sc.Space.Documents[resource]
	_, ofA, _ := d.Lineage(d.parentsOfAll(a))
	_, ofB, _ := d.Lineage(d.parentsOfAll(b))
	for id := range ofA {
		if _, both := ofB[id]; both && d.IsGhost(id) {
			for _, o := range d.ghost(id).by {
				collect.Put(&removers, o.Entry.Signer.Device, true)
			}
		}
	}
	return removers
}

// ForksAtGhost reports whether the versions in a were made directly from erased or thinned ones that b was made from too.
func (er *Eraser) ForksAtGhost(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, a, b []item.ID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || sc.Space.Documents[resource] == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	parents := d.parentsOfAll(a)
	_, ofB, _ := d.Lineage(d.parentsOfAll(b))
	return len(parents) > 0 && !slices.ContainsFunc(parents, func(id item.ID) bool {
		_, shared := ofB[id]
		return !shared || !d.IsGhost(id)
	})
}

func (d *Document) parentsOfAll(versions []item.ID) (parents []item.ID) {
	for _, id := range versions {
		if e := d.Find(id); e != nil {
			parents = append(parents, d.parentsOf(e)...)
		}
	}
	return parents
}

// Unspared reports whether one of some versions builds on an erased one, and no eraser of that had seen it.
func (er *Eraser) Unspared(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, versions ...item.ID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || sc.Space.Documents[resource] == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	return slices.ContainsFunc(versions, func(id item.ID) bool {
		e := d.Find(id)
		return e != nil && d.unspared(id, d.parentsOf(e), func(o *Order) bool { return o.Extent == item.Listed })
	})
}

// unspared reports whether some kind of order has erased one of the items that a version names, and no eraser of that had seen the version.
func (d *Document) unspared(version item.ID, named []item.ID, kind func(*Order) bool) bool {
	spares := func(o *Order) bool { return slices.Contains(o.Spared, version) }
	return slices.ContainsFunc(named, func(id item.ID) bool {
		return d.IsGhost(id) && slices.ContainsFunc(d.ghost(id).by, kind) && !slices.ContainsFunc(d.ghost(id).by, spares)
	})
}

func (o *Order) isFinal() bool { return o.Final && o.Stage != Linking }

// crossed reports whether an item is a version that has crossed a final erasure. Such a one stays in memory, where unseen finds it.
func (d *Document) crossed(e *Entry) bool {
	return e.Kind == item.Version && d.Haunted() && d.unspared(e.ID, slices.Concat(d.signedParents[e.ID], d.needs[e.ID]), (*Order).isFinal)
}

// Unseen returns the supported versions that have crossed a final erasure.
func (d *Document) Unseen() (versions []item.ID) {
	if !slices.ContainsFunc(d.Orders, (*Order).isFinal) {
		return nil
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(d.signedParents)), maps.Keys(d.needs)) {
		if e := d.Scope.Space.Items[id]; e != nil && e.Supported && d.crossed(e) {
			versions = append(versions, id)
		}
	}
	return codec.SortIDs(versions)
}

// Spared reports whether all of some versions had been seen by a device that erased or thinned their parents.
// Those that an erasure has spared must all have been seen by the same one.
func (er *Eraser) Spared(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, versions ...item.ID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || sc.Space.Documents[resource] == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	erased, seen := 0, map[identity.DeviceID]int{}
	for _, id := range versions {
		e := d.Find(id)
		if e == nil {
			return false
		}
		for _, parent := range d.parentsOf(e) {
			if !d.IsGhost(parent) {
				continue
			}
			sparing := slices.DeleteFunc(slices.Clone(d.ghost(parent).by), func(o *Order) bool { return !slices.Contains(o.Spared, id) })
			if slices.ContainsFunc(sparing, func(o *Order) bool { return o.Extent != item.Listed }) {
				continue
			}
			for _, o := range sparing {
				if device := o.Entry.Signer.Device; seen[device] == erased {
					seen[device]++
				}
			}
			erased++
		}
	}
	return erased == 0 || slices.Contains(slices.Collect(maps.Values(seen)), erased)
}

// RootErased reports whether a version leads back, through erased and thinned ones alone, to a first version that was erased.
func (er *Eraser) RootErased(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, version item.ID) bool {
	return er.passesErased(space, scope, resource, version, func(g *ghost) bool { return len(g.parents) == 0 })
}

// FollowsErased reports whether an erased version lies between a version and its nearest ancestors that are left.
func (er *Eraser) FollowsErased(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, version item.ID) bool {
	return er.passesErased(space, scope, resource, version, func(*ghost) bool { return true })
}

func (er *Eraser) passesErased(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, version item.ID, counts func(*ghost) bool) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || sc.Space.Documents[resource] == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	e := d.Find(version)
	if e == nil {
		return false
	}
	_, passed, _ := d.Lineage(d.parentsOf(e))
	for id := range passed {
		if d.IsGhost(id) && counts(d.ghost(id)) && slices.ContainsFunc(d.ghost(id).by, func(o *Order) bool { return o.Extent == item.Listed }) {
			return true
		}
	}
	return false
}

// Any reports whether anything in a scope has been erased or thinned.
func (er *Eraser) Any(space authority.SpaceID, scope authority.ScopeID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	return sc != nil && sc.HasOrders()
}

// DeletedForGood reports whether a scope's deletion takes the groups that were made in it meanwhile. It does once it is in force, or if it is this device's own.
func (er *Eraser) DeletedForGood(space authority.SpaceID, scope authority.ScopeID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	return sc != nil && slices.ContainsFunc(sc.Erasures.whole, func(o *Order) bool { return o.Final && (o.Stage >= Enacted || o.Entry.Own()) })
}

// Guessed returns the versions that a lost one is taken to have built on. It may have crossed them instead.
func (er *Eraser) Guessed(space authority.SpaceID, resource item.ResourceID) (versions []item.ID) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	d := n.OpenDocument(space, resource)
	if d == nil {
		return nil
	}
	for _, o := range d.Orders {
		for i := 0; o.Guessed && i < len(o.Targets); i++ {
			if d.IsGhost(o.Targets[i].ID) {
				versions = append(versions, o.Targets[i].Parents...)
			}
		}
	}
	return versions
}
