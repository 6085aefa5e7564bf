package vault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"harborline/internal/document"
	"harborline/internal/item"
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
	return v.rewrite(ctx, in, resource, (*edit).remove)
}

func (e *edit) remove() (document.Written, error) {
	n := min(len(e.others), item.MaxLinks-len(e.parents))
	e.parents, e.others, e.meta.Deleted = append(e.parents, e.others[:n]...), e.others[n:], true
	return document.Written{Content: e.base.Emptied()}, e.listed()
}

// Restore writes a new version with the content of an earlier one. It sends no blobs.
func (v *Vault) Restore(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	return v.rewrite(ctx, in, resource, func(e *edit) (document.Written, error) {
		old, err := e.s.version(resource, id)
		if err != nil {
			return document.Written{}, err
		}
		e.needs, e.meta.Mode, e.meta.Deleted = []item.ID{id}, old.Mode, old.Deleted
		return document.Written{Content: old.Content}, nil
	})
}

// Accept makes a set-aside or concurrent version the current one, by writing a
// version that repeats it and has both it and the current one as parents.
func (v *Vault) Accept(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	return v.rewrite(ctx, in, resource, func(e *edit) (document.Written, error) {
		accepted, err := e.s.version(resource, id)
		if err != nil {
			return document.Written{}, err
		}
		same := func(other item.ID) bool { return other == id }
		e.parents, e.others = append([]item.ID{id}, slices.DeleteFunc(e.parents, same)...), slices.DeleteFunc(e.others, same)
		e.meta.Path, e.meta.Mode, e.meta.Deleted = accepted.Path, accepted.Mode, accepted.Deleted
		return document.Written{Content: accepted.Content}, nil
	})
}

// sized tells the chunker how much to expect.
type sized struct {
	io.Reader
	size int64
}

func (s sized) Len() int { return int(min(s.size, 1<<30)) }

// Move renames a document. Within a scope it keeps its resource and history. In
// another scope it is a new document, and the old one is deleted.
func (v *Vault) Move(ctx context.Context, from Scope, resource item.ResourceID, to Scope, path string) (Entry, error) {
	target, err := v.begin(ctx, to)
	if err != nil {
		return Entry{}, err
	}
	defer target.end()
	if err := target.take(turn{scope: target.s, path: path}); err != nil {
		return Entry{}, err
	}
	if there, err := target.s.lookup(path); err == nil && there.live() && there.doc.Resource != resource {
		return Entry{}, fmt.Errorf("%w: remove or rename it first", ErrExists)
	} else if err != nil && !errors.Is(err, ErrNotFound) {
		return Entry{}, err
	}
	if from == to {
		return target.rewrite(Write{Resource: resource, Path: path}, func(e *edit) (document.Written, error) {
			e.meta.Time = e.base.Time
			return document.Written{Content: e.base.Content}, e.listed()
		})
	}
	var moved Entry
	_, err = v.rewrite(ctx, from, resource, func(e *edit) (_ document.Written, err error) {
		if err := e.listed(); err != nil {
			return document.Written{}, err
		}
		w := Write{Path: path, New: true}
		if !target.s.public {
			w.Mode, w.Time = e.base.Mode, e.base.Time
		}
		moved, err = target.write(w, func(target *edit) (document.Written, error) {
			return target.draft().Write(sized{e.base.NewReader(e.s.runs(e.base)), e.base.Size()})
		})
		// The deletion follows only what was copied, so a concurrent edit stays listed.
		e.meta.Deleted = true
		return document.Written{Content: e.base.Emptied()}, err
	})
	return moved, err
}
