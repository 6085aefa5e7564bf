package vault

import (
	"context"
	"io"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// PutRemade is [Vault.Put] for a version that stands for one of this device's own, and keeps the date on which that was written.
func (v *Vault) PutRemade(ctx context.Context, in Scope, w Write, written time.Time, content io.Reader) (Entry, error) {
	return v.write(ctx, in, w, func(e *edit) (document.Written, error) {
		e.meta.Written = written
		return e.draft().Write(content)
	})
}

// isEmptied reports whether a document has no version left. Thinning does that only to one that was never sent, and has been made again elsewhere.
func (v *Vault) isEmptied(in Scope, resource item.ResourceID) bool {
	doc, _ := v.node.Latest.Document(in.Space, resource)
	return doc.Versions == 0
}
