package foldersync

import (
	"slices"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// readAhead reads the long histories that the user is likely to save to next. A save is compared with all of its
// document's past, and what is known of that is lost at a stop: stored, it would have to be erased with the text.
func (f *folder) readAhead() {
	ctx := vault.WatchReads(f.ctx, f.vault())
	for _, entry := range f.inHand() {
		if f.revival().ReadAhead(ctx, entry.Resource); vault.Overlooked(ctx) != nil {
			f.histories.Forget()
			return
		}
	}
}

// inHand returns the last few documents with long histories that this device has lately written, the latest first.
func (f *folder) inHand() (entries []vault.Entry) {
	for _, doc := range f.node().Reader.Documents(f.scope.Space, f.scope.ID) {
		if doc.Versions < longHistory || doc.Partial || doc.Damaged {
			continue
		}
		entry, err := f.vault().Stat(f.scope, doc.Resource, item.ID{})
		if err != nil {
			return nil // The folder's own passes report it.
		} else if !entry.Deleted && entry.Author == f.device() && time.Since(entry.Written) < inHandFor {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b vault.Entry) int { return b.Written.Compare(a.Written) })
	return entries[:min(len(entries), maxInHand)]
}
