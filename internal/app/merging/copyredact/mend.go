package copyredact

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
)

// lookAt gives all that was made of a text what the text has missed, if some news may bear on that.
func (w *Watcher) lookAt(ctx context.Context, key copylink.Key, news []arrival) error {
	t, known := w.text(key)
	if !known || w.isOld(t) {
		return nil
	}
	trail := w.follow(t, t.Original)
	switch {
	case t.kind() == copylink.Moved:
		return w.lookAtMove(ctx, t, news)
	case slices.Contains(trail.Docs, t.copied()): // A dragged file that has become a move has a link of that kind.
		return nil
	case t.row == nil && !w.mayWrite(t.link.In), !slices.ContainsFunc(news, func(a arrival) bool { return w.mayBearOn(t, a) }):
		return nil
	}
	return errors.Join(w.noteCrossing(ctx, t), w.mendLateWork(ctx, t), w.carryRedactions(ctx, t), w.noteErasure(t))
}

// mayBearOn spares a text the walk of its original's history for each edit that was plainly made after it.
func (w *Watcher) mayBearOn(t text, a arrival) bool {
	if a == (arrival{}) {
		return true
	}
	version, err := w.Catalog.Vault.Stat(a.Scope, a.Resource, a.version)
	if a.Doc == t.copied() { // It may have come after its link.
		return err != nil || len(version.Parents) == 0 || version.Author == t.By && !version.Written.Add(version.Lead).After(t.At.Add(writtenWithin))
	}
	return err != nil || version.Deleted || version.Action == document.Declined || a.version == t.Version || !isLater(version, t)
}

// mendLateWork takes a removed writer's late work out of all that has been made of a text, or withdraws it.
// It does so once, unless that work has counted in between: it is then given back.
func (w *Watcher) mendLateWork(ctx context.Context, t text) error {
	late := w.Settler.LateWork(ctx, t.Original, t.Version)
	if late == resolve.NoLateWork || t.kind() == copylink.Published && late != resolve.RuledLate {
		delete(w.waits, wait{t.key, true})
		return w.giveBack(ctx, t)
	} else if err := w.await(wait{t.key, true}, vouchWithin, t.Original.Scope); late == resolve.Doubted && err != nil {
		return err
	} else if err := w.awaitTurn(t); err != nil {
		return err
	} else if mended, err := w.isMended(t); mended || err != nil {
		return err
	} else if _, err := w.Catalog.Vault.Stat(t.Original.Scope, t.Original.Resource, t.Version); err != nil {
		return err
	}
	err := w.spread(ctx, t, resolve.MissedAll, map[vault.Doc]bool{}, func(c found, m resolve.Missed) error {
		if c.in != w || t.ByOutsider {
			return c.in.Settler.CutCopy(ctx, m, c.Doc)
		}
		return w.Settler.MendCopy(ctx, t.Original, t.Version, c.Doc)
	})
	if err != nil {
		return err
	}
	return w.record(t, copylink.Outcome{Mended: true})
}

// carryRedactions keeps all that has been made of a text from undoing the redactions that it missed.
func (w *Watcher) carryRedactions(ctx context.Context, t text) (err error) {
	if t.Learned, err = publication.NewRegister(w.Catalog).Learned(t.Original, t.editions()); err != nil {
		return err
	}
	current := w.isCurrent(w.Catalog.Vault.Trail(t.Original).Last().Scope) // Otherwise they may have been put back.
	missed, err := w.Settler.Missed(ctx, t.Taken)
	if err != nil || !missed.Any() {
		return err
	} else if err := w.awaitTurn(t); err != nil {
		return err
	} else if !current {
		return tooEarlyError(0)
	}
	return w.spread(ctx, t, missed, map[vault.Doc]bool{}, func(c found, m resolve.Missed) error {
		if c.guessed {
			m = m.Unblanked()
		}
		return c.in.Settler.CutCopy(ctx, m, c.Doc)
	})
}

// spread mends each copy of a text and withdraws each publication, and then does so for all that was made of those copies.
func (w *Watcher) spread(ctx context.Context, t text, missed resolve.Missed, done map[vault.Doc]bool, mend func(found, resolve.Missed) error) (failed error) {
	if t.kind() == copylink.Published {
		return w.withdraw(ctx, missed, t)
	}
	copies := []found{{in: w, Doc: t.copied()}}
	if t.row != nil {
		waited := min(time.Since(t.row.sentAt()), time.Since(w.began)) // for the copy to be written, or for its identity to start
		if copies = w.search(ctx, *t.row); len(copies) == 0 && waited < writtenWithin {
			return tooEarlyError(max(waited, retryAfter))
		}
	}
	for _, c := range copies {
		if done[c.Doc] {
			continue
		}
		done[c.Doc], failed = true, errors.Join(failed, mend(c, missed))
		for _, next := range c.in.madeOf(c.Doc) {
			rest, err := c.in.Settler.Inherited(ctx, missed, c.Doc, next.Taken)
			if err == nil && rest.Any() {
				err = c.in.spread(ctx, next, rest, done, mend)
			}
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// withdraw takes down a publication that undoes a redaction, unless a later one has taken its place. The notice is stored first.
// A writer who is no admin recalls the story, and an admin's device does the rest.
func (w *Watcher) withdraw(ctx context.Context, missed resolve.Missed, t text) error {
	story := w.Catalog.Vault.Trail(t.Original).Last()
	copies, err := publication.NewRegister(w.Catalog).AllCopies(story)
	for _, c := range copies {
		if !slices.Contains(t.editions(), c.Public.Version) || !w.mayWrite(story.Scope) {
			continue
		}
		switch undoes, err := w.Settler.Undoes(ctx, missed, c.Public); {
		case err != nil || !undoes:
			return err
		case !w.isCurrent(c.Public.Scope):
			return errTooEarly
		}
		if outcome, err := w.outcome(t.entry); err != nil {
			return err
		} else if !outcome.Withdrawn {
			if err := w.record(t, copylink.Outcome{Crossed: time.Now().Unix(), Withdrawn: true}); err != nil {
				return err
			}
		}
		return w.TakeDown(ctx, story)
	}
	return err
}
