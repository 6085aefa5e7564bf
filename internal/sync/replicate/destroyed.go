package replicate

import (
	"slices"

	"harborline/internal/authority"
)

// Destroyed reports whether a space has been deleted, and this node has carried that out in every scope.
func (er *Eraser) Destroyed(space authority.SpaceID) bool {
	n := er.node
	n.lock()
	defer n.unlock()
	done := func(sc *scope) bool {
		return slices.ContainsFunc(sc.erasures.whole, func(o *order) bool { return o.stage == destroyed })
	}
	root := n.openScope(space, space.Root())
	return root != nil && done(root) && !slices.ContainsFunc(root.s.scopes, func(sc *scope) bool { return len(sc.documents) > 0 && !done(sc) })
}
