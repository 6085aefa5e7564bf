package document

import (
	"slices"

	"harborline/internal/sync/item"
)

// Carriers returns the items that carry the chunks of a short content, and nil for one that has pages.
func (c Content) Carriers() (items []item.ID) {
	for _, ref := range c.root {
		if c.layout.depth == 0 && !slices.Contains(items, ref.Item) {
			items = append(items, ref.Item)
		}
	}
	return items
}
