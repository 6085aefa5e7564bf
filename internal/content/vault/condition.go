package vault

import (
	"context"
	"slices"
	"sync/atomic"

	"harborline/internal/sync/item"
)

// condition is a [Write.Check] for an operation that does not take a Write.
type condition struct {
	doc   Doc
	check func() error
	used  atomic.Bool
}

type conditionKey struct{}

// Provided waits for this device's writes to a document, and runs check. The first write to the document
// under the context that it returns runs check again, as its [Write.Check].
func (v *Vault) Provided(ctx context.Context, doc Doc, check func() error) (context.Context, error) {
	e, err := v.begin(ctx, doc.Scope)
	if err != nil {
		return ctx, err
	}
	defer e.end()
	return context.WithValue(ctx, conditionKey{}, &condition{doc: doc, check: check}), e.check(doc.Resource, check)
}

// checkAll runs what a write must pass.
func (e *edit) checkAll(w Write) error {
	if c, ok := e.ctx.Value(conditionKey{}).(*condition); ok && c.doc == (Doc{e.s.Scope, w.Resource}) && !c.used.Swap(true) {
		if err := e.check(w.Resource, c.check); err != nil {
			return err
		}
	}
	if w.Check != nil {
		if err := e.check(w.Resource, w.Check); err != nil {
			return err
		}
	}
	if e.s.public && e.meta.Deleted {
		return nil
	}
	return e.checkReads()
}

// check runs a check in the document's turn.
func (e *edit) check(resource item.ResourceID, check func() error) error {
	if t := (turn{scope: e.s, resource: resource}); resource != (item.ResourceID{}) && !slices.Contains(e.turns, t) {
		if err := e.take(t); err != nil {
			return err
		}
	}
	return check()
}
