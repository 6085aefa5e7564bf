package vault

import (
	"context"
	"errors"
	"fmt"
	"io"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// ErrMoved is a write to where a document was before it moved to another scope.
var ErrMoved = errors.New("the document has been moved elsewhere")

// Move renames a document. Within a scope it keeps its resource and history. In
// another scope it is a new document, and the old one is deleted for good: an edit
// that is made meanwhile is left behind, and does not bring it back.
//
// If the result has a Version, the new document is there even if there is an error.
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
			return document.Written{Content: e.base.Content}, e.current()
		})
	}
	var moved Entry
	_, err = v.rewrite(ctx, from, resource, func(e *edit) (_ document.Written, err error) {
		if err := e.current(); err != nil {
			return document.Written{}, err
		}
		w := Write{Path: path, New: true, Action: document.MovedHere}
		if !target.s.public {
			w.Mode, w.Time = e.base.Mode, e.base.Time
		}
		moved, err = target.write(w, func(target *edit) (document.Written, error) {
			d := target.draft()
			d.Bulk = true // It may be one of a folder's thousands.
			return d.Write(sized{e.base.NewReader(e.s.runs(e.base)), e.base.Size()})
		})
		// Once the copy is made, a caller that gives up must not leave the document in both places.
		e.ctx = context.WithoutCancel(ctx)
		return e.leaveFor(moved.Resource), err
	})
	return moved, err
}

// current fails unless the edit's base is a listed document's latest version.
func (e *edit) current() error {
	if e.locked {
		return errLocked
	}
	return e.listed()
}

// sized tells the chunker how much to expect.
type sized struct {
	io.Reader
	size int64
}

func (s sized) Len() int { return int(min(s.size, 1<<30)) }

// leaveFor makes the edit the end of its document, which goes on as another.
func (e *edit) leaveFor(successor item.ResourceID) document.Written {
	e.meta.Deleted, e.meta.Action, e.meta.Successor = true, document.MovedAway, successor
	return document.Written{Content: e.base.Emptied()}
}

// Supersede ends a document whose given versions have been taken into another, or
// are not wanted there. Any other edit of it is left behind, as by Move.
func (v *Vault) Supersede(ctx context.Context, in Scope, resource item.ResourceID, seen []item.ID, successor item.ResourceID) (Entry, error) {
	w := Write{Resource: resource, Parents: seen, Action: document.MovedAway}
	return v.rewriteParents(ctx, in, w, func(e *edit) (document.Written, error) { return e.leaveFor(successor), nil })
}

// ended reports whether the document is deleted or has moved away.
func (w *view) ended() bool { return w.Deleted && !w.setAside }

// isFolded reports whether a document ended only to go on as another of this scope, which nobody has deleted.
func (s *scope) isFolded(shown view) bool {
	for range maxMovesFollowed {
		if !shown.ended() || !shown.movedAway() {
			return false
		}
		var err error
		if shown, err = s.view(shown.Successor); err != nil || shown.doc.Scope != s.ID || shown.locked {
			return false
		} else if !shown.ended() {
			return true
		}
	}
	return false
}
