package vault

import (
	"errors"
	"maps"
	"slices"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// HeldBack counts the documents of a scope that this device is not given until a writer has dealt with them, as while a merge asks about their words.
// Their paths are unknown here, so while there are any, no listing is whole and no path is known to be absent.
func (v *Vault) HeldBack(in Scope) (n int) {
	s, err := v.scope(in)
	if err != nil || s.public || !s.needsInventory() {
		return 0
	}
	var versions []item.ID
	s.withInventory(func(x *inventory) { versions = slices.Collect(maps.Values(x.heldBack)) })
	for _, id := range versions {
		if it, err := s.anyItem(id); err == nil && s.isHeldBack(it.Resource) {
			n++
		}
	}
	return n
}

func (s *scope) isHeldBack(resource item.ResourceID) bool {
	shown, err := s.view(resource)
	held := false
	for _, head := range shown.doc.Heads {
		why, withheld := s.whyWithheld(head)
		if why == seal.Departure || why == seal.FinalDeletion {
			return false
		}
		held = held || withheld && why == seal.Unexplained
	}
	return held && errors.Is(err, ErrWithheld)
}
