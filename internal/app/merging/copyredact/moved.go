package copyredact

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An edit follows a move by the move's own end. Its link is for when there is no end that counts: an erasure has overtaken it,
// or the text that went is in dispute.

func (w *Watcher) lookAtMove(ctx context.Context, t text, news []arrival) error {
	v, copied := w.Catalog.Vault, t.copied()
	calledOff := leftovers.MayBe(v, copied, leftovers.Copy)
	if !calledOff && !slices.ContainsFunc(news, func(a arrival) bool { return a.Resource != copied.Resource || slices.Contains(t.link.Made, a.version) }) ||
		len(t.link.Made) == 0 || len(t.Seen) == 0 {
		return nil
	}
	m := moves.Move{From: t.Original, Seen: t.Seen, To: copied, Copy: t.link.Made[0]}
	if overtaken, err := w.Moves.IsOvertaken(m); err != nil {
		return err
	} else if !overtaken {
		return w.holdDisputed(ctx, t)
	} else if err := w.awaitTurn(t); err != nil {
		return err
	} else if !calledOff {
		return w.Moves.CallOff(ctx, m)
	}
	return w.keepTwinsRedacted(ctx, t)
}

// holdDisputed has a moved text wait for review while it has a removed writer's words that nobody has accepted.
func (w *Watcher) holdDisputed(ctx context.Context, t text) error {
	if late := w.Settler.LateWork(ctx, t.Original, t.Version); late != resolve.RuledDisputed && late != resolve.Doubted || !w.mayWrite(t.link.In) {
		return nil
	}
	return w.mendLateWork(ctx, t)
}

// keepTwinsRedacted is for a move that was called off after its copy had been edited. For as long as the story is listed
// in both places, each loses what the other loses of the text that was moved.
func (w *Watcher) keepTwinsRedacted(ctx context.Context, t text) error {
	copied := t.copied()
	here, there := w.follow(t, t.Original), w.follow(t, copied)
	if here.Fate != vault.FateListed || there.Fate != vault.FateListed || here.Last() == there.Last() || t.ByOutsider {
		return nil
	} else if !w.isCurrent(there.Last().Scope) {
		return errTooEarly
	}
	carry := func(from resolve.Taken, to vault.Doc) error {
		missed, err := w.Settler.Missed(ctx, from)
		if err != nil || !missed.Any() {
			return err
		}
		return w.Settler.CutCopy(ctx, missed, to)
	}
	return errors.Join(
		carry(resolve.Taken{Original: t.Original, Version: t.Version, Seen: t.Seen, Twin: true}, copied),
		carry(resolve.Taken{Original: copied, Version: t.link.Made[0], Seen: []item.ID{t.link.Made[0]}, Twin: true}, t.Original),
	)
}

// noteErasure is for a file that was dragged to another synced folder. To its user it has moved, so once one end is erased,
// the admins of the other are asked to erase that too.
func (w *Watcher) noteErasure(t text) error {
	if t.row != nil || t.kind() != copylink.Dragged {
		return nil
	}
	v := w.Catalog.Vault
	here, there := v.Trail(t.Original), w.follow(t, t.copied())
	switch {
	case here.Fate == vault.FateErased && there.Fate != vault.FateErased:
		return leftovers.Note(v, there.Last(), leftovers.Copy)
	case there.Fate == vault.FateErased && here.Fate == vault.FateDeleted:
		return leftovers.Note(v, here.Last(), leftovers.Copy)
	}
	return nil
}
