package vault

import (
	"cmp"
	"errors"
	"fmt"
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
	if s.public || !ver.Deleted || s.v.node.Freshness(s.Space, s.ID).State.UpToDate() || !s.followsUnsaved(ver.item) {
		return
	}
	if newStocktake(s, nil).publishMarks([]seal.Listing{markOfEnd(ver)}) != nil {
		s.v.node.Writes.OweWarning(s.Space)
	}
}

func (s *scope) followsUnsaved(it *item.Item) bool {
	return slices.ContainsFunc(it.Parents, func(id item.ID) bool { return s.v.node.Writes.State(s.Space, id) < replicate.Saved })
}

func markOfEnd(deletion *version) seal.Listing {
	why := seal.Deletion
	if deletion.movedAway() {
		why = seal.Departure
	} else if deletion.rank() == final {
		why = seal.FinalDeletion
	}
	return seal.Withhold(deletion.item.ID, deletion.item.Resource, why)
}

// forewarnOfBacklog writes every mark that this device's unsaved versions lack.
// The Node holds those back until that has worked, so this cannot be left to Run.
func (v *Vault) forewarnOfBacklog(space authority.SpaceID) error {
	var failed error
	scopes, _ := v.privateScopes(space)
	for _, s := range scopes {
		unsaved := v.node.Writes.Unsaved(space, s.ID)
		if len(unsaved) == 0 {
			continue
		}
		t := newStocktake(s, s.latestHorizons())
		var marks []seal.Listing
		unread := v.watching(Nowhere, func() {
			s.recallReferences(unsaved)
			marks = append(t.unmarkedEnds(unsaved), t.unmarkedEdits(unsaved)...)
		})
		if err := cmp.Or(t.publishMarks(marks), unread); err != nil && !errors.Is(err, ErrForbidden) { // Nobody would heed its page.
			failed = fmt.Errorf("unsent writes wait until a note that must go ahead of them can be stored: %w", err)
		}
	}
	return failed
}

// recallReferences lets the Node keep a replacement behind the deletion that came before it.
func (s *scope) recallReferences(unsaved []item.ID) {
	for _, id := range unsaved {
		if it, err := s.anyItem(id); err == nil && it.RefersTo() != nil { // The caller watches for a read that fails.
			s.v.node.Writes.Recall(it)
		}
	}
}

func (t *stocktake) publishMarks(marks []seal.Listing) error {
	for listings := range slices.Chunk(marks, seal.MaxListings) {
		if _, err := t.publishPage(seal.Inventory{Listings: listings}, false); err != nil {
			return err
		}
	}
	return nil
}

// unmarkedEnds returns the marks that forewarn could not write, for want of room or because the device stopped.
func (t *stocktake) unmarkedEnds(unsaved []item.ID) (marks []seal.Listing) {
	marked := map[seal.Listing]bool{}
	t.withInventory(func(x *inventory) {
		for _, l := range x.withheld {
			marked[l.Listing] = true
		}
	})
	for _, id := range unsaved {
		if it, err := t.anyItem(id); err != nil || !t.followsUnsaved(it) {
			continue
		}
		if ver, err := t.version(item.ResourceID{}, id); err == nil && ver.Deleted && !marked[markOfEnd(ver)] {
			marks = append(marks, markOfEnd(ver))
		}
	}
	return marks
}

// unmarkedEdits returns marks for the latest edits that were made before someone else's horizon.
func (t *stocktake) unmarkedEdits(unsaved []item.ID) (marks []seal.Listing) {
	if !t.hasHorizon() {
		return nil
	}
	replaced := map[item.ID]bool{}
	for _, id := range slices.Backward(unsaved) {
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
	return marks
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
		case why == seal.Departure || why == seal.Deletion || why == seal.FinalDeletion:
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
