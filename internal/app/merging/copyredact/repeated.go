package copyredact

import (
	"context"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
)

// Publication returns how the text of a public version went out, for one that is to repeat it. It reports false until that link has come.
func (w *Watcher) Publication(original vault.Doc, public vault.Entry) (_ Sent, found bool, _ error) {
	if err := w.refresh(); err != nil {
		return Sent{}, false, err
	}
	for _, t := range w.madeOf(original) {
		if t.Original == original && t.kind() == copylink.Published && slices.Contains(t.editions(), public.Version) {
			return Sent{Taken: t.Taken, Editions: t.editions()}, true, nil
		}
	}
	return Sent{}, false, nil
}

// MayRepeat reports whether that version is still watched, has missed no redaction, and has no removed writer's late work.
func (w *Watcher) MayRepeat(ctx context.Context, sent Sent, public vault.Entry) (_ bool, err error) {
	if w.isOld(text{Taken: sent.Taken}) || w.Settler.LateWork(ctx, sent.Original, sent.Version) != resolve.NoLateWork {
		return false, nil
	} else if sent.Learned, err = publication.NewRegister(w.Catalog).Learned(sent.Original, sent.Editions); err != nil {
		return false, err
	}
	missed, err := w.Settler.Missed(ctx, sent.Taken)
	if err != nil || !missed.Any() {
		return err == nil, err
	}
	undoes, err := w.Settler.Undoes(ctx, missed, public)
	return !undoes && err == nil, err
}
