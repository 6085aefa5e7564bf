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
