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
// or a granter's, gives no key to that document until the deletion has come. A granter's pages can also overtake
// her latest edit, so they mark that too, and so does a writer who hears of a horizon.
// Nobody then takes the version before it for the current one.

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

// forewarnOfEdits follows someone else's horizon, and a start. It marks this device's latest edits that are still
// on their way. The Node holds those back until the event has been handled, so this cannot be left to Run.
func (s *scope) forewarnOfEdits() {
	if !s.hasHorizon() {
		return
	}
	var marks []seal.Listing
	t, replaced := newStocktake(s, s.latestHorizons()), map[item.ID]bool{}
	for _, id := range slices.Backward(s.v.node.Writes.Unsaved(s.Space, s.ID)) {
		it, behind := t.itemBehind(id)
		if !behind {
			continue
		}
		if mark := seal.Withhold(id, it.Resource, seal.Coming); len(it.Parents) > 0 && !replaced[id] && !t.listed(mark, t.forAll) {
			marks = append(marks, mark)
		}
		for _, parent := range it.Parents {
			replaced[parent] = true
		}
	}
	for listings := range slices.Chunk(marks, seal.MaxListings) {
		_, err := t.publishPage(seal.Inventory{Listings: listings}, false)
		s.v.report("mark edits that are on their way", err)
	}
}

// isUnderWay reports whether a version is this device's own, and not on every host yet.
func (s *scope) isUnderWay(id item.ID) bool {
	if s.v.node.Writes.State(s.Space, id) == replicate.Replicated {
		return false
	}
	it, err := s.anyItem(id)
	return err != nil || it.Author == s.v.me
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

// awaited returns the share of a document of which someone else knows a later version, that is not here and was not erased.
func (t *stocktake) awaited(doc replicate.Document) (sh share, lags bool) {
	for _, l := range t.ahead[seal.SubjectOf(doc.Resource)] {
		why, _, _ := l.Withholds()
		fate, _ := t.v.node.Eraser.Fate(t.Space, t.ID, doc.Resource, l.Item)
		switch {
		case fate != replicate.Untouched || why != seal.Departure && t.editedSince(doc, l.page, why):
		case why == seal.Departure || why == seal.Deletion:
			return holdBack(doc), true
		case why == seal.Coming:
			lags = true
		}
	}
	return share{}, lags
}

// editedSince reports whether a document has a head that the marked version cannot follow. Such a head cites a record
// which the page's author lacked, or for a version that is coming from behind the page's horizon, it knows of that.
func (t *stocktake) editedSince(doc replicate.Document, p *page, why seal.Reason) (edited bool) {
	for _, head := range doc.Heads {
		if it, err := t.anyItem(head); err == nil {
			_ = t.v.node.Graph(t.Space, func(g *authority.Graph) {
				edited = edited || slices.ContainsFunc(it.Heads, func(id authority.RecordID) bool { return !g.Covers(p.heads, id) }) ||
					why == seal.Coming && !g.BehindThose(t.ID, it.Heads, p.heads)
			})
		}
	}
	return edited
}

// holdBack is the share of a document whose end is on its way. With no reason given, a newcomer does not wait for it, and goes on asking.
func holdBack(doc replicate.Document) (sh share) {
	for _, head := range doc.Heads {
		sh.withheld = append(sh.withheld, seal.Withhold(head, doc.Resource, seal.Unexplained))
	}
	return sh
}
