package vault

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// rewrite is write for a document that must exist. A zero resource must not mean a new one.
func (e *edit) rewrite(w Write, fill func(*edit) (document.Written, error)) (Entry, error) {
	if w.Resource == (item.ResourceID{}) {
		return Entry{}, ErrNotFound
	}
	return e.write(w, fill)
}

func (v *Vault) rewrite(ctx context.Context, in Scope, resource item.ResourceID, fill func(*edit) (document.Written, error)) (Entry, error) {
	e, err := v.begin(ctx, in)
	if err != nil {
		return Entry{}, err
	}
	defer e.end()
	return e.rewrite(Write{Resource: resource}, fill)
}

// listed fails unless the edit is of a document that List shows.
func (e *edit) listed() error {
	if e.base.Deleted || len(e.parents) == 0 {
		return errDeleted
	}
	return nil
}

// Remove writes a deletion that follows every head. The history stays.
func (v *Vault) Remove(ctx context.Context, in Scope, resource item.ResourceID) (Entry, error) {
	return v.overAllHeads(ctx, in, resource, (*edit).remove)
}

// overAllHeads repeats a rewrite that calls followAll, for as long as there are more heads than one version can follow.
func (v *Vault) overAllHeads(ctx context.Context, in Scope, resource item.ResourceID, fill func(*edit) (document.Written, error)) (Entry, error) {
	entry, err := v.rewrite(ctx, in, resource, fill)
	for err == nil && len(entry.Heads) > 1 {
		last := entry
		entry, err = v.write(context.WithoutCancel(ctx), in, Write{Resource: resource, Parents: []item.ID{last.Version}}, func(e *edit) (document.Written, error) {
			e.others = last.Heads[1:]
			e.followAll()
			e.meta.Deleted, e.meta.Action = e.base.Deleted, e.base.Action
			return e.repeat(e.base)
		})
	}
	return entry, err
}

func (e *edit) remove() (document.Written, error) {
	e.followAll()
	e.meta.Deleted = true
	return document.Written{Content: e.base.Emptied()}, e.listed()
}

// followAll leaves no other head. Their texts stay in the history.
func (e *edit) followAll() {
	n := min(len(e.others), item.MaxLinks-len(e.parents))
	e.parents, e.others = append(e.parents, e.others[:n]...), e.others[n:]
}

// Restore writes a new version with the content of an earlier one. It sends no blobs. It follows every head
// that counts, so that none is merged into that content later. Work that waits is left to be merged, as if it had come afterwards.
func (v *Vault) Restore(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	entry, err := v.overAllHeads(ctx, in, resource, func(e *edit) (document.Written, error) {
		if e.locked {
			return document.Written{}, errLocked
		}
		old, err := e.s.version(resource, id)
		if err != nil {
			return document.Written{}, err
		}
		shown, err := e.s.view(resource)
		if err != nil {
			return document.Written{}, err
		}
		e.others = without(e.others, without(slices.Concat(shown.leftBehind, shown.crossed), []item.ID{id}))
		shown.doc.Heads = []item.ID{id}
		_, left, err := e.s.crossings(shown.doc, nil) // Following what an eraser left shows that the erasure was known.
		if err != nil {
			return document.Written{}, err
		}
		e.others = slices.Concat(e.others, without(left, slices.Concat(e.parents, e.others)))
		e.followAll()
		e.needs, e.meta.Mode, e.meta.Deleted, e.meta.Action = []item.ID{id}, old.Mode, old.Deleted, document.Restored
		if !e.s.public && e.s.hasHorizon() && !e.s.allMayOpen(id) && e.s.isUndecided(old) {
			e.duplicated = append(e.duplicated, old)
		}
		return e.repeat(old)
	})
	if s, _ := v.scope(in); err == nil && s != nil && !entry.Deleted {
		s.withPaths(func(x *pathIndex) { // Another document may have taken its path meanwhile.
			for name, later := range x.renames() {
				if later.resource == resource {
					entry.Path = name
				}
			}
		})
	}
	return entry, err
}
