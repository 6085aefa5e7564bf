package latecuts

import (
	"context"

	"harborline/internal/app/ancestry"
	"harborline/internal/content/vault"
)

// Crossed reports whether this device began a document as a copy of a text that a colleague had cut.
func (w *Watcher) Crossed(ctx context.Context, doc vault.Doc) bool {
	for _, texts := range w.Table.Get() {
		for _, text := range texts {
			if !text.Public && !text.isOld() && w.isCopy(ctx, doc, text) && (!text.Cut.IsZero() || w.wasCut(ctx, text)) {
				return true
			}
		}
	}
	return false
}

// isCopy reports whether this device has begun a document with a text since that was sent.
func (w *Watcher) isCopy(ctx context.Context, doc vault.Doc, text Sent) bool {
	v := w.Catalog.Vault
	first, err := v.Stat(doc.Scope, doc.Resource, ancestry.Of(&w.Catalog.Node.Reader, doc.Scope.Space, doc.Resource).Oldest())
	if err != nil || first.Author != w.Settler.Device || first.Written.Before(text.At) {
		return false
	}
	sent, err := v.Stat(text.Original.Scope, text.Original.Resource, text.Version)
	return err == nil && w.Settler.SameBytes(ctx, sent, first)
}
