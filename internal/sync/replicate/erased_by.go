package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// ErasedByAnother reports whether another device has erased a document, or any of its versions.
func (er *Eraser) ErasedByAnother(space authority.SpaceID, resource item.ResourceID) bool {
	return er.ErasedByOtherThan(er.node.self, space, resource)
}

// ErasedByOtherThan is [Eraser.ErasedByAnother] as some device would find it.
func (er *Eraser) ErasedByOtherThan(device identity.DeviceID, space authority.SpaceID, resource item.ResourceID) bool {
	n := er.node
	n.lock()
	defer n.unlock()
	d := n.anyDocument(space, resource)
	return d != nil && slices.ContainsFunc(slices.Concat(d.orders, d.whole), func(o *order) bool {
		return o.Extent != item.Thinned && o.Extent != item.Missing && o.stage >= hidden && o.entry.signer.device != device
	})
}
