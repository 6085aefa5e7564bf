package vault

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// abandonedAfter is how long an admin's device must have seen another device's write stand still before it erases the parts.
// Should that device return with the rest, its version is in doubt, and it salvages them from its own disk.
const abandonedAfter = 6 * time.Hour

// PartCollector erases the parts of writes that were never finished, and the blobs that a writer's erasure had to leave. Only one goroutine may use it.
type PartCollector struct {
	// seen has what earlier rounds found in each scope, by the last part or the erasure.
	seen map[Scope]map[item.ID]looseState
}

type looseState struct {
	since time.Time
	// needed is set if versions use them all. Whoever erases those versions erases the parts too.
	needed bool
}

// Collect erases those of a scope that are due: this device's own, and on an admin's device anybody's.
func (c *PartCollector) Collect(ctx context.Context, v *Vault, in Scope, now time.Time) (failed error) {
	s, err := v.scope(in)
	if err != nil {
		return err
	}
	seen := map[item.ID]looseState{}
	for _, loose := range v.node.Eraser.LooseParts(in.Space, in.ID) {
		last := loose.IDs[len(loose.IDs)-1]
		state, known := c.seen[in][last]
		if !known {
			state.since = now
		}
		seen[last] = state
		due := loose.Author == v.me && !v.isWriting(loose.Resource) || loose.Author != v.me && s.isAdmin(v.me) && now.Sub(state.since) >= abandonedAfter
		if due && !state.needed {
			state.needed, err = v.eraseUnused(ctx, in, loose)
			seen[last], failed = state, errors.Join(failed, err)
		}
	}
	for _, u := range v.node.Eraser.Unclaimed(in.Space, in.ID) {
		_, done := c.seen[in][u.Erasure]
		if !done && s.isAdmin(v.me) {
			err := v.eraseUnclaimed(ctx, in, u)
			done, failed = err == nil, errors.Join(failed, err)
		}
		if done {
			seen[u.Erasure] = looseState{}
		}
	}
	if c.seen == nil {
		c.seen = map[Scope]map[item.ID]looseState{}
	}
	if c.seen[in] = seen; len(seen) == 0 {
		delete(c.seen, in)
	}
	return failed
}

func (v *Vault) isWriting(resource item.ResourceID) bool {
	for _, writing := range v.unfinished.Range {
		if writing == resource {
			return true
		}
	}
	return false
}

// eraseUnused erases the parts of which no version uses a blob, and reports whether there were none.
func (v *Vault) eraseUnused(ctx context.Context, in Scope, loose replicate.LooseParts) (needed bool, _ error) {
	_, err := v.erasing(ctx, in, loose.Resource, func(x *eraser) error {
		if err := x.collectUsed(); err != nil {
			return err
		}
		inUse := map[item.ID]bool{}
		for origin := range x.used {
			inUse[origin.Item] = true
		}
		parts := slices.DeleteFunc(loose.IDs, func(id item.ID) bool { return inUse[id] })
		if needed = len(parts) == 0; needed || x.check(parts) != nil {
			return nil //nolint:nilerr // A colleague has written since, so they are left to an admin.
		}
		return x.erase(item.Thinned, nil, parts)
	})
	return needed, err
}

// eraseUnclaimed erases the salvage, and the parts of erased versions, that have a blob which no version uses.
func (v *Vault) eraseUnclaimed(ctx context.Context, in Scope, u replicate.Unclaimed) error {
	carriers := v.node.Eraser.Carriers(in.Space, u.Resource)
	if len(carriers) == 0 {
		return nil
	}
	_, err := v.erasing(ctx, in, u.Resource, func(x *eraser) error {
		if err := x.collectUsed(); err != nil {
			return err
		}
		earlier := x.partsOf(u.Kept...)
		return x.erase(item.Thinned, nil, slices.DeleteFunc(carriers, func(id item.ID) bool {
			it, err := x.s.anyItem(id)
			left := err == nil && (earlier[id] || slices.Contains(u.Kept, id) || it.Kind == item.Salvage && !v.awaitsAny(in, u.Resource, it.Needs))
			return !left || !slices.ContainsFunc(it.Origins(), func(o item.Origin) bool { return !x.used[o] })
		}))
	})
	return err
}

// collectUsed finds the blobs of every version.
func (x *eraser) collectUsed() error {
	for _, r := range x.history {
		if err := x.noteUsed(r.ID); err != nil && !errors.Is(err, document.ErrInvalid) {
			return err
		}
	}
	return nil
}
