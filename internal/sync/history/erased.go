package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Destroyed reports whether a space has been deleted, and this node has carried that out in every scope.
func (er *Eraser) Destroyed(space authority.SpaceID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	done := func(sc *Scope) bool {
		return slices.ContainsFunc(sc.Erasures.whole, func(o *Order) bool { return o.Stage == Destroyed })
	}
	root := n.OpenScope(space, space.Root())
	return root != nil && done(root) && !slices.ContainsFunc(root.Space.Scopes, func(sc *Scope) bool { return len(sc.Documents) > 0 && !done(sc) })
}

// ErasedByAnother reports whether another device has erased a document, or any of its versions.
func (er *Eraser) ErasedByAnother(space authority.SpaceID, resource item.ResourceID) bool {
	return er.ErasedByOtherThan(er.node.self, space, resource)
}

// ErasedByOtherThan is [Eraser.ErasedByAnother] as some device would find it.
func (er *Eraser) ErasedByOtherThan(device identity.DeviceID, space authority.SpaceID, resource item.ResourceID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	d := n.AnyDocument(space, resource)
	return d != nil && slices.ContainsFunc(slices.Concat(d.Orders, d.Whole), func(o *Order) bool {
		return o.Extent != item.Thinned && o.Extent != item.Missing && o.Stage >= Hidden && o.Entry.Signer.Device != device
	})
}

// CountFor returns how many erasures someone has ordered of a document's versions. Thinning does not count.
func (er *Eraser) CountFor(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) (count int) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil {
		return 0
	}
	for _, o := range sc.Erasures.Orders {
		if o.Extent == item.Listed && o.Doc != nil && o.Doc.ID == resource {
			count++
		}
	}
	return count
}

// ErasedIn returns the documents of a scope that someone has erased, wholly or in some versions. Thinning does not count.
func (er *Eraser) ErasedIn(space authority.SpaceID, scope authority.ScopeID) map[item.ResourceID]bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	erased := map[item.ResourceID]bool{}
	if sc := n.OpenScope(space, scope); sc != nil {
		for _, o := range sc.Erasures.Orders {
			if o.Extent != item.Thinned && o.Extent != item.Missing {
				erased[item.AnchorOf(space, scope).Resource(o.Nonce)] = true
			}
		}
	}
	return erased
}

// ErasedItems returns the items of a document that someone has named in an erasure which is in force here.
func (er *Eraser) ErasedItems(space authority.SpaceID, resource item.ResourceID) (erased []item.ID) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	if d := n.AnyDocument(space, resource); d != nil {
		for _, o := range d.Orders {
			if o.Extent == item.Listed && o.Stage >= Hidden {
				erased = append(erased, TargetIDs(o.Targets)...)
			}
		}
	}
	return erased
}
