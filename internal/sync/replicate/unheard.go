package replicate

import (
	"slices"

	"harborline/internal/authority"
)

// IsUnheard reports whether this host knows of a device that may still serve those whom some cuts removed, as it would tell their maker.
func (n *Node) IsUnheard(space authority.SpaceID, cuts []authority.RecordID) (is bool) {
	_ = n.Graph(space, func(*authority.Graph) { // One that has gone serves nobody.
		is = slices.ContainsFunc(cuts, func(id authority.RecordID) bool { return len(n.spaces[space].terms().Unheard(id)) > 0 })
	})
	return is
}
