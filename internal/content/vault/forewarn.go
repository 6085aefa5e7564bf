package vault

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A document's versions arrive before its deletion, and a link can drop in between. So a device that deletes a document
// while its writes are not getting out says so on a page, which is sent ahead of them. Whoever has such a page,
// or a granter's, gives no key to that document until the deletion has come.

// forewarn follows this device's own write.
func (s *scope) forewarn(ver *version) {
	if s.public || !ver.Deleted || s.v.node.Freshness(s.Space, s.ID).State.UpToDate() ||
		!slices.ContainsFunc(ver.item.Parents, func(id item.ID) bool { return s.v.node.Writes.State(s.Space, id) < replicate.Saved }) {
		return
	}
	why := seal.Deletion
	if ver.movedAway() {
		why = seal.Departure
	}
	_, err := newStocktake(s, nil).publishPage(seal.Inventory{Listings: []seal.Listing{seal.Withhold(ver.item.ID, ver.item.Resource, why)}}, false)
	s.v.report("say that a document is deleted", err)
}

// findAhead fills in ahead, from the pages of those who still have some level.
func (t *stocktake) findAhead(level authority.Level) {
	var withheld []listing
	t.withInventory(func(x *inventory) { withheld = slices.Clone(x.withheld) })
	for _, l := range withheld {
		if _, err := t.anyItem(l.Item); err != nil && t.v.level(t.Scope, l.page.author) >= level {
			_, subject, _ := l.Withholds()
			t.ahead[subject] = append(t.ahead[subject], l)
		}
	}
}

// lags reports whether someone else knows of a version that may end a document, which is not here and was not erased.
func (t *stocktake) lags(doc replicate.Document) bool {
	return slices.ContainsFunc(t.ahead[seal.SubjectOf(doc.Resource)], func(l listing) bool {
		why, _, _ := l.Withholds()
		fate, _ := t.v.node.Eraser.Fate(t.Space, t.ID, doc.Resource, l.Item)
		return fate == replicate.Untouched && (why == seal.Departure || why == seal.Deletion && !t.editedSince(doc, l.page))
	})
}

// editedSince reports whether a document has a head that cites a record which a page's author lacked. No deletion on that page follows it.
func (t *stocktake) editedSince(doc replicate.Document, p *page) (edited bool) {
	for _, head := range doc.Heads {
		if it, err := t.anyItem(head); err == nil {
			_ = t.v.node.Graph(t.Space, func(g *authority.Graph) {
				edited = edited || slices.ContainsFunc(it.Heads, func(id authority.RecordID) bool { return !g.Covers(p.heads, id) })
			})
		}
	}
	return edited
}

// holdBack is the share of such a document. With no reason given, a newcomer does not wait for it, and goes on asking.
func holdBack(doc replicate.Document) (sh share) {
	for _, head := range doc.Heads {
		sh.withheld = append(sh.withheld, seal.Withhold(head, doc.Resource, seal.Unexplained))
	}
	return sh
}
