package document

import (
	"slices"

	"harborline/internal/sync/item"
)

// EachLevel calls want with the items that carry each level of a short content, from the top, before it
// reads that level. A much edited text lies in many items, which can so be fetched together. It passes over a long content.
func (c Content) EachLevel(src Source, want func([]item.ID)) error {
	if c.Chunks() > 2*maxRecutChunks {
		return nil
	}
	for level, refs := c.layout, c.root; ; level = level.below() {
		var items []item.ID
		for _, ref := range refs {
			if !slices.Contains(items, ref.Item) {
				items = append(items, ref.Item)
			}
		}
		if want(items); level.depth == 0 {
			return nil
		}
		var below []Ref
		for i := range refs {
			page, err := level.page(src, &refs[i])
			if err != nil {
				return err
			}
			below = append(below, page...)
		}
		refs = below
	}
}
