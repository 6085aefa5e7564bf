package vault

import (
	"context"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// Amend writes a version that follows w.Parents and has the content of the
// first. It sends no blobs. A concurrent version that w does not name stays a head.
func (v *Vault) Amend(ctx context.Context, in Scope, w Write) (Entry, error) {
	return v.rewriteParents(ctx, in, w, func(e *edit) (document.Written, error) {
		if w.Action == document.Saved && e.meta.Path != e.base.Path {
			e.meta.Action = document.Renamed
		}
		if err := e.listed(); err != nil {
			return document.Written{}, err
		}
		return e.repeat(e.base)
	})
}

// RemoveSeen writes a deletion that follows only the given versions. An edit which the caller has not seen is left behind for review.
func (v *Vault) RemoveSeen(ctx context.Context, in Scope, resource item.ResourceID, seen []item.ID) (Entry, error) {
	return v.removeSeen(ctx, in, Write{Resource: resource, Parents: seen}, false)
}

// TidyAway is RemoveSeen for a deletion that no person has asked for. An edit which the caller has not seen wins over it.
func (v *Vault) TidyAway(ctx context.Context, in Scope, resource item.ResourceID, seen []item.ID) (Entry, error) {
	return v.TidyAwayAs(ctx, in, resource, seen, "")
}

// TidyAwayAs is TidyAway that also gives the document another path.
func (v *Vault) TidyAwayAs(ctx context.Context, in Scope, resource item.ResourceID, seen []item.ID, path string) (Entry, error) {
	return v.removeSeen(ctx, in, Write{Resource: resource, Parents: seen, Path: path}, true)
}

func (v *Vault) removeSeen(ctx context.Context, in Scope, w Write, yields bool) (Entry, error) {
	return v.rewriteParents(ctx, in, w, func(e *edit) (document.Written, error) {
		e.meta.Deleted, e.yields = true, yields
		return document.Written{Content: e.base.Emptied()}, nil
	})
}

func (v *Vault) rewriteParents(ctx context.Context, in Scope, w Write, fill func(*edit) (document.Written, error)) (Entry, error) {
	if w.New || len(w.Parents) == 0 {
		return Entry{}, ErrNotFound
	}
	return v.write(ctx, in, w, fill)
}
