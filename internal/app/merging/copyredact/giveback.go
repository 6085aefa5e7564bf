package copyredact

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
)

// giveBack undoes the repairs of all that has been made of a text, once its work is known to count.
func (w *Watcher) giveBack(ctx context.Context, t text) error {
	return w.eachCopy(t, nil, func(copied vault.Doc, sources []resolve.Taken) error {
		repairs, err := w.Settler.Repairs(t.Original, copied)
		repairs = slices.DeleteFunc(repairs, func(r resolve.Repair) bool { return r.Undone })
		if err != nil || len(repairs) == 0 {
			return err
		} else if counts, err := w.Settler.Counts(ctx, t.Original, t.Version); !counts {
			return err
		} else if err := w.awaitTurn(t); err != nil {
			return err
		} else if !w.isCurrent(w.Catalog.Vault.Trail(copied).Last().Scope) { // A redaction may be on its way.
			return errTooEarly
		}
		for _, r := range slices.Backward(repairs) {
			w.follow(t, r.Of.Copy)
			if err := w.Settler.GiveBack(ctx, r, sources); err != nil {
				return err
			}
		}
		return nil
	})
}

// eachCopy visits a text's linked copy, and then all that were made of that, each with the texts through which it came.
func (w *Watcher) eachCopy(t text, sources []resolve.Taken, visit func(vault.Doc, []resolve.Taken) error) (failed error) {
	copied := t.copied()
	if copied == (vault.Doc{}) || t.ByOutsider || slices.ContainsFunc(sources, func(s resolve.Taken) bool { return s.Original == t.Original }) {
		return nil
	}
	sources = append(slices.Clip(sources), t.Taken)
	if err := visit(copied, sources); err != nil {
		return err
	}
	for _, next := range w.madeOf(copied) {
		failed = errors.Join(failed, w.eachCopy(next, sources, visit))
	}
	return failed
}

// isMended reports whether a text's late work has been taken out, and has not been given back since.
func (w *Watcher) isMended(t text) (bool, error) {
	outcome, err := w.outcome(t.entry)
	if err != nil || !outcome.Mended || t.copied() == (vault.Doc{}) {
		return outcome.Mended, err
	}
	repairs, err := w.Settler.Repairs(t.Original, t.copied())
	return len(repairs) == 0 || slices.ContainsFunc(repairs, func(r resolve.Repair) bool { return !r.Undone }), err
}
