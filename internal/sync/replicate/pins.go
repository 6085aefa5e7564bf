package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// Pins returns the pinned documents of a space, in no order.
func (b *Budget) Pins(space authority.SpaceID) (pinned []item.ResourceID) {
	n := b.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		for resource, on := range s.Blobs.Pinned {
			if on {
				pinned = append(pinned, resource)
			}
		}
	}
	return pinned
}
