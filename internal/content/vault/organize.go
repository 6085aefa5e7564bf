package vault

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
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

// Restore writes a new version with the content of an earlier one. It follows
// every head, so that nothing is merged into that content later. It sends no blobs.
func (v *Vault) Restore(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	entry, err := v.overAllHeads(ctx, in, resource, func(e *edit) (document.Written, error) {
		if e.locked {
			return document.Written{}, errLocked
		}
		old, err := e.s.version(resource, id)
		if err != nil {
			return document.Written{}, err
		}
		e.followAll()
		e.needs, e.meta.Mode, e.meta.Deleted, e.meta.Action = []item.ID{id}, old.Mode, old.Deleted, document.Restored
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

// Decline ends the review of a set-aside version, and changes nothing else: it
// repeats the current version on top of it. With none, it writes a deletion.
func (v *Vault) Decline(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	return v.rewrite(ctx, in, resource, func(e *edit) (document.Written, error) {
		if e.locked {
			return document.Written{}, errLocked
		} else if e.damage != nil {
			return document.Written{}, e.damage
		}
		if _, err := e.s.item(item.Version, id); err != nil {
			return document.Written{}, err
		}
		e.meta.Deleted, e.yields = e.listed() != nil, e.base.rank() != final
		e.meta.Time, e.meta.Action = e.base.Time, document.Declined
		kept := e.parents[:min(1, len(e.parents))] // Any other parent would be declined with it.
		if slices.Contains(kept, id) {
			return document.Written{}, errUnchanged
		}
		e.others = without(slices.Concat(e.parents[len(kept):], e.others), []item.ID{id})
		e.parents = append(slices.Clip(kept), id)
		merges := mergesWithin(v.node.Reader.History(in.Space, resource), e.parents)
		e.parents = append(e.parents, merges[:min(len(merges), item.MaxLinks-len(e.parents))]...)
		if e.meta.Deleted {
			return document.Written{Content: e.base.Emptied()}, nil
		}
		return e.repeat(e.base)
	})
}

// mergesWithin returns the dormant merges in a history that hold nothing but some versions and their ancestors.
// Left alone, one would count as soon as the late edit in it has been reviewed.
func mergesWithin(history []replicate.Revision, versions []item.ID) (merges []item.ID) {
	within := map[item.ID]bool{}
	for _, r := range slices.Backward(history) {
		if within[r.ID] = within[r.ID] || slices.Contains(versions, r.ID); within[r.ID] {
			for _, parent := range r.Parents {
				within[parent] = true
			}
		}
	}
	for _, r := range history {
		if bySupport(r) == standing.Dormant && !within[r.ID] && !slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return !within[parent] }) {
			within[r.ID], merges = true, append(merges, r.ID)
		}
	}
	return merges
}
