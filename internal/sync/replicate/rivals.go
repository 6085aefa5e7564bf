package replicate

import (
	"slices"

	"harborline/internal/authority"
)

// applyFromMember applies a member's records, but for a rival succession and what builds on it.
// Rivals unseat each other's owners, and the rules cannot tell which came first. The hosts can: they
// hold out the second. So a space's founder cannot undo their own replacement through a colleague's device.
func (h *heldForReview) applyFromMember(c *channel, records []*authority.Record) error {
	s := c.space
	if c.host || s.graph.IsOwner(c.link.peer) {
		return s.apply(records, c)
	}
	heldOut := func(id authority.RecordID) bool {
		return (h.has(id) || slices.Contains(h.dismissed, id)) && !s.graph.Has(id)
	}
	buildsOnHeld := func(r *authority.Record) bool { return h.blocks(r) && slices.ContainsFunc(r.Past(), heldOut) }
	return h.applySifting(c, records,
		func(r *authority.Record) bool { return r.Kind() == authority.KindSuccession || h.blocks(r) },
		func(r *authority.Record) bool { return r.Space() == s.id && (s.graph.IsRival(r) || buildsOnHeld(r)) },
		h.keep)
}
