package resolve

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A story goes on through moves and replacements, in any order. A removal that it had not seen must reach it at the end of them all.

// Release 0.6.0 wrote neither of these notes.
const (
	// UnmovedTopic, with a document's ID, says that its eraser knew of no move of it.
	UnmovedTopic = "erased-unmoved/"
	// MoverTopic says that a device has moved some document out of the scope.
	MoverTopic = "mover"
)

// successor is [vault.Vault.Successor], but goes on to the heir of a copy that has been deleted.
func (s Settler) successor(ctx context.Context, moved vault.Entry) (vault.Entry, bool) {
	there, found := s.Vault.Successor(moved)
	if !found {
		return there, false
	}
	return s.heirOf(ctx, there, nil), true
}

// heirOf returns the listed document that has taken a deleted one's place and is like it, wherever that is now.
// With none it returns the version that it was given. Writers can make the moves go round, so passed has those on the way.
func (s Settler) heirOf(ctx context.Context, end vault.Entry, passed []item.ResourceID) vault.Entry {
	if !end.Deleted || slices.Contains(passed, end.Resource) || len(passed) == maxHeirs {
		return end
	}
	for _, resource := range s.Vault.Replacements(vault.Doc{Scope: end.Scope, Resource: end.Resource}) {
		if heir, listed := s.listedAs(ctx, vault.Doc{Scope: end.Scope, Resource: resource}, append(passed, end.Resource)); listed {
			if like, _ := s.joiner(ctx, end.Scope, end.Resource).mayBeMadeFrom(heir, end.Version); like {
				return heir
			}
		}
	}
	return end
}

// listedAs returns a replacement's current version or, if it has moved away, its successor's.
func (s Settler) listedAs(ctx context.Context, replacement vault.Doc, passed []item.ResourceID) (_ vault.Entry, listed bool) {
	trail := s.Vault.Trail(replacement)
	if trail.Fate == vault.FateDeleted && len(trail.Docs) > 1 {
		heir := s.heirOf(ctx, trail.Current, passed)
		return heir, !heir.Deleted
	}
	return trail.Current, trail.Fate == vault.FateListed && trail.Last().Scope.ID != trail.Last().Scope.Space.Public()
}

// removeCopy deletes a document that a move has made, or its heir. What was written there since is left behind for review.
func (s Settler) removeCopy(ctx context.Context, doc vault.Doc) (vault.Entry, error) {
	now, _ := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // The deletion reports a failure.
	if heir := s.heirOf(ctx, now, nil); heir.Resource != now.Resource {
		return now, s.Vault.HoldForReview(ctx, heir)
	} else if now.Deleted && now.Action != document.MovedAway && now.Marks.Has(document.Final) {
		return now, nil
	}
	return s.Vault.RemoveSeen(ctx, doc.Scope, doc.Resource, []item.ID{s.oldest(doc)})
}

// RemoveCopy carries a deletion to the copy that a move made of some versions. It repeats what was changed before the deletion, so that
// an edit of the copy comes back with those changes if it is accepted. For more readers it repeats only the cuts.
// With review, the copy waits like such an edit though nobody has changed it.
func (s Settler) RemoveCopy(ctx context.Context, deletion vault.Entry, moved []item.ID, doc vault.Doc, review bool) (_ vault.Entry, err error) {
	j := s.joiner(ctx, deletion.Scope, deletion.Resource)
	there, _ := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // The deletion reports a failure.
	if review && !there.Deleted && j.Vault.TextOf(doc, there.Version) == j.oldest(doc) && doc.Scope.ID != doc.Scope.Space.Public() {
		if there, err = j.copyOnto(there, &draft{Entry: there}, document.Saved); err != nil {
			return there, err
		}
	}
	texts, errTexts := j.deletedTexts([]item.ID{deletion.Version}, moved)
	first, errFirst := j.Vault.Stat(doc.Scope, doc.Resource, j.oldest(doc))
	if errTexts != nil || errFirst != nil || len(texts) == 0 || there.Deleted || len(there.Parents) == 0 || doc.Scope.ID == doc.Scope.Space.Public() {
		return s.removeCopy(ctx, doc)
	}
	changed, edit, merged := &draft{Entry: first, standsFor: moved}, texts[0], false
	base, err := j.base(changed.tips(), edit.Version, 0)
	if err == nil && !j.Widens(j.scope, there.Scope) && !j.widensToGuests(j.scope, there) {
		merged, err = j.takeContent(changed, base, edit, false)
	}
	if err == nil && !merged {
		err = j.holdBack(changed, base, edit)
	}
	if err == nil {
		first, err = j.update(first, changed)
	}
	if err != nil { // Nothing may hold up the deletion.
		return s.removeCopy(ctx, doc)
	}
	return j.Vault.RemoveSeen(j.ctx, doc.Scope, doc.Resource, []item.ID{first.Version})
}
