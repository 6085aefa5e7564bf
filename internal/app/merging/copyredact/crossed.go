package copyredact

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/vault"
)

// Crossed reports whether this device began any of some documents as a copy of a text that a colleague had cut, or of such a copy.
func (w *Watcher) Crossed(ctx context.Context, docs []vault.Doc) bool {
	for i := 0; i < len(docs); i++ {
		for _, texts := range w.Table.Get() {
			for _, text := range texts {
				switch {
				case text.Public || text.isOld() || !text.Cut.IsZero() && !text.isNews() || !w.isCopy(ctx, docs[i], text, time.Time{}):
				case !text.Cut.IsZero() || w.wasCut(ctx, text):
					return true
				case !slices.Contains(docs, text.Original):
					docs = append(docs, text.Original)
				}
			}
		}
	}
	return false
}

// isCopy reports whether this device has begun a document with a text since that was sent, and before a time if that is set.
// Of a text that has been erased, only the size is known. An empty one tells nothing, and a move of the original is no copy.
func (w *Watcher) isCopy(ctx context.Context, doc vault.Doc, text Sent, until time.Time) bool {
	if text.Copy != (vault.Doc{}) {
		return doc == text.Copy
	}
	v := w.Catalog.Vault
	first, err := v.Stat(doc.Scope, doc.Resource, ancestry.Of(&w.Catalog.Node.Reader, doc.Scope.Space, doc.Resource).Oldest())
	if err != nil || first.Author != w.Settler.Device || first.Written.Before(text.At) || !until.IsZero() && first.Written.After(until) {
		return false
	}
	sent, err := v.Stat(text.Original.Scope, text.Original.Resource, text.Version)
	alike := err != nil && first.Size == text.Size || err == nil && w.Settler.SameBytes(ctx, sent, first)
	return alike && first.Size > 0 && !slices.Contains(v.Trail(text.Original).Docs, doc)
}
