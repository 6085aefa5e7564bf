package publishing

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline/internal/app/publication"
	"harborline/internal/app/settle"
	"harborline/internal/app/trails"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Hosts cannot tell what a public document is a copy of, so they cannot know that its story has been withdrawn or deleted.
// A device that is not up to date therefore puts nothing up: it signs the copy for members only.
// Once it has caught up, it withdraws the copy or signs it for everyone.

// signingFor decides that for a write. An update of a copy that is up needs no check, since hosts let its withdrawal win.
func (s *Service) signingFor(original, public vault.Scope, w vault.Write) vault.Signing {
	before, err := s.Vault.Stat(public, w.Resource, item.ID{})
	if original == public || err == nil && !before.Deleted && !s.Vault.IsProvisional(before) || s.knowsAll(original, public) {
		return vault.Final
	}
	return vault.Provisional
}

func (s *Service) knowsAll(original, public vault.Scope) bool {
	return s.isCurrent(original) && s.isCurrent(public) && !s.Vault.AwaitsKey(original)
}

// release signs this device's provisional copy for everyone, if it should be up.
func (s *Service) release(ctx context.Context, held publication.Standing) error {
	public := held.Public
	unlock, err := s.lockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	if _, open := s.unanswered.Load(public.Version); open || !s.knowsAll(held.Link.Original.Scope, public.Scope) || !s.knowsAll(held.Trail.Last().Scope, public.Scope) {
		return trails.ErrTooEarly
	}
	// It may have caught up only since the copy was judged.
	register, stands := s.Publications(), false
	if err := s.Vault.WithEveryRead(func() { stands = register.Stands(public) }); err != nil {
		return trails.ErrTooEarly
	} else if !stands {
		return nil
	}
	link, _ := register.OriginalOf(public.Resource)
	settler := settle.Settler{Vault: s.Vault, Node: s.Node, Device: public.Author}
	if missed, err := settler.MissedCut(ctx, link.Original, link.Source); missed {
		_, err = s.Vault.Remove(ctx, public.Scope, public.Resource)
		return err
	} else if err != nil && !errors.Is(err, vault.ErrNotFound) { // A version that was thinned, or left behind by a move, cannot be compared.
		return errors.Join(err, trails.ErrTooEarly)
	}
	content, err := s.Vault.Open(public.Scope, public.Resource, public.Version)
	if err != nil {
		return err
	}
	// It follows no other head, so that a withdrawal among those still wins.
	w := vault.Write{Resource: public.Resource, Parents: []item.ID{public.Version}, Signing: vault.Released}
	final, err := s.Vault.Put(ctx, public.Scope, w, content)
	if err != nil {
		return err
	}
	return s.Life.Insist("linking a public copy", func() error { return inherit(register, public.Version, &link, final) })
}

// awaitRelease returns what has become of a provisional version, once that is decided or the time is up.
func (s *Service) awaitRelease(ctx context.Context, public vault.Entry, timeout time.Duration) vault.Entry {
	s.Life.Poll(ctx, cmp.Or(timeout, schema.DefaultTimeout), func() bool {
		if now, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{}); err == nil {
			public = now
		}
		return !s.Vault.IsProvisional(public)
	})
	return public
}
