package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// CountFor returns how many erasures someone has ordered of a document's versions. Thinning does not count.
func (er *Eraser) CountFor(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) (count int) {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return 0
	}
	for _, o := range sc.erasures.orders {
		if o.Extent == item.Listed && o.doc != nil && o.doc.id == resource {
			count++
		}
	}
	return count
}
