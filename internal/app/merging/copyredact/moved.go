package copyredact

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
)

// An edit follows a move by the move's own end. Its link is for when there is no end that counts: an erasure has overtaken it,
// another move stands in its place, or the text that went is in dispute.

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
		return errors.Join(w.holdDisputed(ctx, t), w.meetRivals(ctx, t, m))
	} else if err := w.awaitTurn(t); err != nil {
		return err
	} else if !calledOff {
		return w.Moves.CallOff(ctx, m)
	}
	return w.Settler.HoldSecond(ctx, t.Original, w.follow(t, copied).Docs[0]) // A late edit brings a deleted copy back.
}

// meetRivals is for a move of a document that others have moved too. The mover of one that has lost is told.
func (w *Watcher) meetRivals(ctx context.Context, t text, m moves.Move) error {
	ends := w.Settler.EndsOf(t.Original)
	if _, ended := ends[m.To.Resource]; !ended || len(ends) < 2 {
		return nil
	} else if w.Moves.IsLeaving(t.Original.Resource) { // It is ending just now, and no event will say when it has.
		return tooEarlyError(lookEvery)
	}
	for copied := range ends {
		if to, found := w.Catalog.Vault.MovedTo(ends[copied]); found {
			w.follow(t, to)
		}
	}
	var patience time.Duration
	if t.By != w.Settler.Device {
		patience = resolve.MoversPatience + headStart*time.Duration(w.Settler.Device[0])/256
	}
	if err := w.await(wait{text: t.key}, patience, t.Original.Scope, m.To.Scope); err != nil {
		return err
	} else if err := w.Moves.MeetRivals(ctx, m); err != nil || !w.Moves.HasLost(m.From, m.To.Resource) || t.By != w.Settler.Device {
		return err
	} else if outcome, err := w.outcome(t.entry); outcome.Crossed != 0 || err != nil {
		return err
	}
	return w.record(t, copylink.Outcome{Crossed: time.Now().Unix()})
}

// holdDisputed has a moved text wait for review while it has a removed writer's words that nobody has accepted, and gives back those that count.
func (w *Watcher) holdDisputed(ctx context.Context, t text) error {
	if late := w.Settler.LateWork(ctx, t.Original, t.Version); late == resolve.RuledLate || !w.mayWrite(t.link.In) {
		return nil
	}
	return w.mendLateWork(ctx, t)
}

// noteErasure is for a file that was dragged to another synced folder. To its user it has moved, so once one end is erased,
// or the text that was dragged, the admins of the other are asked to erase that too.
func (w *Watcher) noteErasure(t text) error {
	if t.row != nil || t.kind() != copylink.Dragged {
		return nil
	}
	v := w.Catalog.Vault
	here, there := v.Trail(t.Original), w.follow(t, t.copied())
	switch {
	case (here.Fate == vault.FateErased || v.ErasedAlong(here, t.Version)) && there.Fate != vault.FateErased:
		return leftovers.Note(v, there.Last(), leftovers.Copy)
	case (there.Fate == vault.FateErased || v.FirstErased(t.copied())) && here.Fate == vault.FateDeleted:
		return leftovers.Note(v, here.Last(), leftovers.Copy)
	}
	return nil
}
