package publishing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/publication"
	"harborline/internal/app/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// WithdrawDue takes down the public copies whose originals have been deleted or erased, and erases those that are withdrawn.
// It goes by what is stored, so it needs nothing of the device that deleted them, nor of their publisher. It is a [trails.Job].
func (s *Service) WithdrawDue(ctx context.Context, space authority.SpaceID) (originals []vault.Trail, failed error) {
	var scopes []vault.Scope
	for _, id := range s.Catalog.ReadableScopes(space) {
		scopes = append(scopes, vault.Scope{Space: space, ID: id})
	}
	register, followed := s.Publications(), map[item.ResourceID]bool{}
	for _, link := range register.Links(scopes) {
		public, here := register.Copy(link)
		if public.Deleted || !here && link.Withdrawn {
			continue
		}
		trail := s.Vault.Trail(link.Original)
		originals = append(originals, trail)
		// A copy can be taken over by another document, so only its newest link is followed to an end.
		ended := trail.Ended() && !followed[link.Public] && (!here || !register.Spent(link, public))
		followed[link.Public] = followed[link.Public] || register.Proves(link)
		failed = errors.Join(failed, s.tend(ctx, link, public, trail, ended))
	}
	return originals, errors.Join(failed, s.eraseAllWithdrawn(ctx, space))
}

// tend withdraws a copy whose original has ended, or whose withdrawal a writer has asked for. A device that may not
// passes the word back to where the link is, since the admins may be unable to read where the original has moved to.
// The copy is zero if it is in a space that this device is not in.
func (s *Service) tend(ctx context.Context, link publication.Link, public vault.Entry, trail vault.Trail, ended bool) error {
	register, version := s.Publications(), cmp.Or(public.Version, link.Version)
	asked := func(doc vault.Doc) bool { return register.Asked(doc, link.Public, version) }
	wanted := slices.ContainsFunc(trail.Docs, asked)
	if !wanted && !ended {
		return nil
	}
	withdraws := s.administers(public.Scope) && register.Proves(link)
	level, _ := s.Catalog.LevelIn(link.Original.Scope) // on failure it is none
	switch {
	case !withdraws && (level < authority.Write || trail.Last().Scope == link.Original.Scope || asked(link.Original)):
		return nil
	case !wanted && (!s.isCurrent(trail.Last().Scope) || !s.isCurrent(cmp.Or(public.Scope, link.Original.Scope))):
		return trails.ErrTooEarly // It may since have been restored, and published again.
	case withdraws:
		return s.withdraw(ctx, public)
	}
	return register.AskToWithdraw(link.Original, link.Public, version)
}

func (s *Service) isCurrent(in vault.Scope) bool {
	return s.Node.Freshness(in.Space, in.ID).State.Current()
}
