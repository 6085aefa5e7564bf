package check

import (
	"slices"

	"harborline/internal/sync/item"
)

// destroyed judges an item that a peer has given up for an erasure. A workload erases nothing, types
// nothing and sets no limit, so that is right only for a part of a write which was never finished.
func (r *replay) destroyed(c *content) {
	r.found.expect(c.Kind == item.Part && !r.machine.builtOn(c), NothingLost, "peer %v destroyed %v, which nobody had asked to erase", r.name(), short(c.ID))
	delete(r.held, c)
	r.copies.set(c, false)
}

// builtOn reports whether a saved version needs a part, through any others.
func (m *machine) builtOn(part *content) bool {
	return slices.ContainsFunc(part.space.items, func(c *content) bool {
		if c.Resource != part.Resource || c.Kind != item.Version {
			return false
		} else if w := m.writes[keyOf(c.ID)]; w == nil || w.savedAt == never {
			return false
		}
		for c != nil && c != part && len(c.Needs) > 0 {
			c = m.items[keyOf(c.Needs[0])]
		}
		return c == part
	})
}
