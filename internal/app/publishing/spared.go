package publishing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An erasure of some versions withdraws their public copy at once, since its device may not be online again. That also takes down an update
// which the device had not heard of. If the update is of a later text that the eraser had, the same device puts it back.

// WithdrawBut withdraws a copy of an original, but not for good what is published from some clean versions.
func (s *Service) WithdrawBut(ctx context.Context, original, public vault.Doc, clean []item.ID) error {
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	shown, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{})
	if err == nil && !shown.Deleted {
		if err = s.Publications().NoteSparing(original, shown, clean); err == nil {
			_, err = s.Vault.WithdrawSparing(ctx, public)
		}
	}
	if errors.Is(err, vault.ErrNotFound) { // Another admin's withdrawal has just come.
		return nil
	}
	return err
}

// spareNoMore comes with a request that would take some copies down, so that none which is down comes back.
func (s *Service) spareNoMore(copies []publication.Copy) error {
	register := s.Publications()
	for _, c := range copies {
		if !c.Public.Spares() {
			continue
		}
		link, _ := register.OriginalOf(c.Public.Resource) // Whoever wrote the link, a recall does no harm.
		if level, _ := s.Catalog.LevelIn(link.Original.Scope); level >= authority.Write {
			if err := register.Recall(link.Original); err != nil {
				return err
			}
		}
	}
	return nil
}

// crossing is an update that is down only by withdrawals which may spare it.
type crossing struct {
	update, shown vault.Entry
	withdrawals   []vault.Entry
}

// crossingOf returns that of a public document, or nil.
func (s *Service) crossingOf(shown vault.Entry, log []vault.Revision) (*crossing, error) {
	if !shown.Spares() || len(shown.Heads) < 2 {
		return nil, nil
	}
	c := &crossing{shown: shown}
	for _, id := range shown.Heads {
		head, err := s.Vault.Stat(shown.Scope, shown.Resource, id)
		if vault.Unknown(err) {
			return nil, err
		} else if err == nil && !head.Deleted && head.Serial > c.update.Serial {
			c.update = head
		}
	}
	if c.update.Serial == 0 || c.update.Serial.Run() >= shown.Serial.Run() { // In a later run, another document has taken the link.
		return nil, nil
	}
	known := map[item.ID]bool{c.update.Version: true}
	for _, r := range slices.Backward(log) {
		for _, parent := range r.Parents {
			known[parent] = known[parent] || known[r.Version]
		}
		if !r.Deleted || known[r.Version] || !r.Standing.Admitted() {
			continue
		}
		withdrawal, err := s.Vault.Stat(shown.Scope, shown.Resource, r.Version)
		if err != nil || !withdrawal.Spares() {
			return nil, err
		}
		c.withdrawals = append(c.withdrawals, withdrawal)
	}
	return c, nil
}

// settleCrossing puts such an update back, or erases it. Until the notes have come that say which, it does neither.
func (s *Service) settleCrossing(ctx context.Context, public publication.Doc) error {
	shown, errShown := s.Vault.Stat(public.Scope, public.Resource, item.ID{})
	log, err := s.Vault.Log(public.Scope, public.Resource)
	if err := cmp.Or(errShown, err); err != nil {
		return err
	}
	c, err := s.crossingOf(shown, log)
	if c == nil {
		return err
	}
	register := s.Publications()
	link, proven := register.OriginalOf(public.Resource)
	if !proven || link.Version != c.update.Version || !register.IsCopy(public.Scope.Space, link.Version) {
		return nil
	} else if !s.knowsAll(link.Original.Scope, public.Scope) {
		return trails.ErrTooEarly
	}
	spared := register.MayStand(link, c.update)
	for i := 0; spared && i < len(c.withdrawals); i++ {
		var known bool
		if spared, known, err = register.IsSpared(c.withdrawals[i], link); !known {
			return err
		}
	}
	if spared && shown.Author != s.Catalog.Device.ID() { // Two devices would each write a version, and only one would have the link.
		return nil
	} else if spared {
		sent, found, err := s.Door.LateCuts.Publication(link.Original, c.update)
		if !found {
			return err
		} else if spared, err = s.mayPutBack(ctx, *c, link, sent); err != nil {
			return errors.Join(err, trails.ErrTooEarly)
		} else if spared {
			return s.putUpdateBack(ctx, *c, link, sent)
		}
	}
	if err := vault.Overlooked(ctx); err != nil {
		return err
	}
	_, err = s.Erase(ctx, public, []item.ID{c.update.Version}, false)
	return err
}

// mayPutBack reports whether an update would still be up if it had not been withdrawn, by all that most hosts have.
func (s *Service) mayPutBack(ctx context.Context, c crossing, link publication.Link, sent copyredact.Sent) (bool, error) {
	ctx = door.Begin(ctx, 0)
	if err := s.Door.Hear(ctx, c.shown.Scope); err != nil {
		return false, err
	}
	story, err := s.Door.Settle(ctx, s.Vault.Trail(link.Original).Last())
	if isRefusal(err) || err == nil && len(story.Doubts) > 0 || s.Vault.LacksKeyOf(c.update) {
		return false, nil
	} else if err != nil {
		return false, err
	} else if _, err := s.Vault.Lookup(c.update.Scope, c.update.Path); !errors.Is(err, vault.ErrNotFound) { // Another document has its name.
		return false, err
	}
	doomed := s.Node.Eraser.Peril(link.Original.Scope.Space, link.Original.Resource).Doomed[link.Source]
	if doomed || !s.Publications().MayStand(link, c.update) {
		return false, nil
	}
	return s.Door.LateCuts.MayRepeat(ctx, sent, c.update)
}

// putUpdateBack repeats an update on top of its withdrawals, with its links.
func (s *Service) putUpdateBack(ctx context.Context, c crossing, link publication.Link, sent copyredact.Sent) error {
	var intent intentFiles
	var made []edition
	err := func() error {
		public := c.shown.Scope
		unlock, err := s.LockPublic(ctx, public)
		if err != nil {
			return err
		}
		defer unlock()
		if now, err := s.Vault.Stat(public, c.shown.Resource, item.ID{}); err != nil || !slices.Equal(now.Heads, c.shown.Heads) {
			return cmp.Or(err, trails.ErrTooEarly)
		}
		content, err := s.Vault.Open(public, c.update.Resource, c.update.Version)
		if err != nil {
			return err
		}
		w := onTopOf(c.shown, c.update.Path)
		w.Signing = vault.Repeated
		if intent, err = s.intend(public, []vault.Write{w}); err != nil {
			return err
		}
		again, err := s.Vault.Put(ctx, public, w, content)
		if err != nil {
			return err
		}
		made, sent.Editions = []edition{{again, &link}}, []item.ID{again.Version}
		s.unanswered.Store(again.Version, true)
		return cmp.Or(inherit(s.Publications(), c.update.Version, &link, again), s.Door.LateCuts.Published(sent), s.Node.Sync(ctx))
	}()
	if err == nil {
		err = s.answer(intent, made)
	}
	if err != nil {
		s.undo(intent, made)
	}
	return err
}
