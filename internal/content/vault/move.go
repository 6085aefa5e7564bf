package vault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// ErrMoved is a write to where a document was before it moved to another scope.
var ErrMoved = errors.New("the document has been moved elsewhere")

// ErrChanged is a move of a version that is no longer the current one.
var ErrChanged = errors.New("the document has changed")

// Rename gives a document another path in its scope.
func (v *Vault) Rename(ctx context.Context, in Scope, resource item.ResourceID, path string) (Entry, error) {
	target, err := v.reserve(ctx, in, path, resource)
	if err != nil {
		return Entry{}, err
	}
	defer target.end()
	return target.rewrite(Write{Resource: resource, Path: path, Action: document.Renamed}, func(e *edit) (document.Written, error) {
		e.meta.Time = e.base.Time
		if err := e.current(); err != nil {
			return document.Written{}, err
		}
		return e.repeat(e.base)
	})
}

// Copy begins a move: it makes a new document in another scope, and returns it with the versions that it stands for.
// Pass those to [Vault.EndMove] once the copy is safe. Unless version is zero, it must be the current one.
func (v *Vault) Copy(ctx context.Context, from Scope, resource item.ResourceID, version item.ID, to Scope, path string) (copied Entry, seen []item.ID, _ error) {
	target, err := v.reserve(ctx, to, path, resource)
	if err != nil {
		return Entry{}, nil, err
	}
	defer target.end()
	_, err = v.rewrite(ctx, from, resource, func(e *edit) (_ document.Written, err error) {
		current, _ := v.Stat(from, resource, item.ID{}) // The edit has just read it.
		if err := cmp.Or(e.current(), current.Dispute()); err != nil {
			return document.Written{}, err
		} else if version != (item.ID{}) && version != e.base.item.ID {
			return document.Written{}, ErrChanged
		}
		w := Write{Path: path, New: true, Action: document.MovedHere, Origin: resource}
		if !target.s.public {
			w.Mode, w.Time = e.base.Mode, e.base.Time
		}
		copied, err = target.write(w, func(target *edit) (document.Written, error) { return target.copyFrom(e.s, e.base) })
		seen = e.parents
		return document.Written{}, cmp.Or(err, errUnchanged)
	})
	return copied, seen, err
}

// reserve begins an edit at a path that no other listed document has.
func (v *Vault) reserve(ctx context.Context, in Scope, path string, resource item.ResourceID) (*edit, error) {
	e, err := v.begin(ctx, in)
	if err == nil {
		err = e.take(turn{scope: e.s, path: path})
	}
	if err != nil {
		return nil, err
	}
	there, err := e.occupant(path)
	if err == nil && there.live() && there.doc.Resource != resource {
		err = fmt.Errorf("%w: remove or rename it first", ErrExists)
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		e.end()
		return nil, err
	}
	return e, nil
}

// current fails unless the edit's base is a listed document's latest version.
func (e *edit) current() error {
	if e.locked {
		return errLocked
	} else if e.damage != nil {
		return e.damage
	}
	return e.listed()
}

// leaveFor makes the edit the end of its document, which goes on as another.
func (e *edit) leaveFor(successor item.ResourceID) document.Written {
	e.meta.Deleted, e.meta.Action, e.meta.Successor = true, document.MovedAway, successor
	return document.Written{Content: e.base.Emptied()}
}

// Supersede ends a document whose given versions have been taken into another, or
// are not wanted there. That is final: any other edit of it is left behind, and does not bring it back.
func (v *Vault) Supersede(ctx context.Context, in Scope, resource item.ResourceID, seen []item.ID, successor item.ResourceID) (Entry, error) {
	w := Write{Resource: resource, Parents: seen, Action: document.MovedAway}
	return v.rewriteParents(ctx, in, w, func(e *edit) (document.Written, error) { return e.leaveFor(successor), nil })
}

// EndMove is Supersede for a move that began at some time, which becomes the end's date. With yields, the document is known to have moved elsewhere, and that move stands.
func (v *Vault) EndMove(ctx context.Context, from Doc, seen []item.ID, successor item.ResourceID, began time.Time, yields bool) (Entry, error) {
	w := Write{Resource: from.Resource, Parents: seen, Action: document.MovedAway, Time: began}
	return v.rewriteParents(ctx, from.Scope, w, func(e *edit) (document.Written, error) {
		e.yields = yields
		return e.leaveFor(successor), nil
	})
}

// standsOver orders two moves of one document. No later version of either changes that, so two copies never give way to each other.
func (ver *version) standsOver(rival *version) bool {
	if first := ver.Marks.Has(document.Final); first != rival.Marks.Has(document.Final) {
		return first
	}
	return bytes.Compare(ver.Successor[:], rival.Successor[:]) < 0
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
