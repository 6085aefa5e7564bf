package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// ErasedIn returns the documents of a scope that someone has erased, wholly or in some versions. Thinning does not count.
func (er *Eraser) ErasedIn(space authority.SpaceID, scope authority.ScopeID) map[item.ResourceID]bool {
	n := er.node
	n.lock()
	defer n.unlock()
	erased := map[item.ResourceID]bool{}
	if sc := n.openScope(space, scope); sc != nil {
		for _, o := range sc.erasures.orders {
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
	n.lock()
	defer n.unlock()
	if d := n.anyDocument(space, resource); d != nil {
		for _, o := range d.orders {
			if o.Extent == item.Listed && o.stage >= hidden {
				erased = append(erased, targetIDs(o.Targets)...)
			}
		}
	}
	return erased
}
