package publishing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// WithdrawDue takes down the public copies that must not be up, releases the provisional ones that may, and erases those that are withdrawn. It goes by what
// is stored, so it needs nothing of the device that ended an original, nor of its publisher. It is a [trails.Job].
func (s *Service) WithdrawDue(ctx context.Context, space authority.SpaceID, only trails.Only) (originals []vault.Trail, failed error) {
	s.resumed.Do(s.undoUnanswered)
	register := s.Publications()
	var links []publication.Link
	var standings []publication.Standing
	if err := s.Vault.WithEveryRead(func() {
		links = register.Links(space, only.Has)
		standings = register.Judge(links)
	}); err != nil {
		return nil, errors.Join(err, trails.ErrTooEarly) // which has the space looked at again
	}
	for _, standing := range standings {
		failed = errors.Join(failed, register.NoteLearned(standing.Link))
		if originals = append(originals, standing.Trail); standing.Due {
			failed = errors.Join(failed, s.tend(ctx, register, standing))
		} else if standing.Public.Author == s.Catalog.Device.ID() && s.Vault.IsProvisional(standing.Public) {
			failed = errors.Join(failed, s.release(ctx, standing))
		}
	}
	if len(register.Abroad(standings)) > 0 {
		failed = errors.Join(failed, s.watchAbroad(ctx, space))
	}
	if public := publication.ScopeOf(space); s.administers(public) {
		failed = errors.Join(failed, register.TellWithdrawals(links))
	}
	return originals, errors.Join(failed, s.publishDeferred(ctx, space), s.tidyPublic(ctx, space, only, links), s.reviewUnreleased())
}

// watchAbroad withdraws the copies whose originals are in another space, where nobody would see them end.
func (s *Service) watchAbroad(ctx context.Context, space authority.SpaceID) (failed error) {
	if slices.ContainsFunc(s.Node.Spaces(), func(other authority.SpaceID) bool { // An original may be on its way.
		state := s.Node.SpaceFreshness(other).State
		return other == space && !state.Current() || s.Catalog.Membership(other) != authority.Former && state.InProgress()
	}) {
		return trails.ErrTooEarly
	}
	var unwatched []vault.Entry
	if err := s.Vault.WithEveryRead(func() {
		register := s.Publications()
		unwatched = nil
		for _, standing := range register.Abroad(register.Standings(space)) {
			watched, err := register.Watch(standing)
			if failed = errors.Join(failed, err); !watched && standing.Proven && s.administers(standing.Public.Scope) {
				unwatched = append(unwatched, standing.Public)
			}
		}
	}); err != nil {
		return errors.Join(err, trails.ErrTooEarly)
	}
	for _, public := range unwatched {
		failed = errors.Join(failed, s.withdraw(ctx, public))
	}
	return failed
}

// tend withdraws a copy that is due. A device that may not passes the word back to where the link is,
// since the admins may be unable to read where the original has moved to.
func (s *Service) tend(ctx context.Context, register publication.Register, due publication.Standing) error {
	original, last := due.Link.Original, due.Trail.Last()
	withdraws := due.Proven && s.administers(due.Public.Scope)
	level, _ := s.Catalog.LevelIn(original.Scope) // on failure it is none
	switch {
	case !withdraws && (level < authority.Write || last.Scope == original.Scope || register.Recalled(due.Link)):
		return nil
	case !s.isCurrent(last.Scope) || !s.isCurrent(cmp.Or(due.Public.Scope, original.Scope)):
		return trails.ErrTooEarly // It may since have been restored, and published again.
	case !s.Publications().StillDue(due):
		return trails.ErrTooEarly // The verdict's reads lay on both sides of a change, or before this device caught up.
	case withdraws && register.MayHaveMoved(due):
		return s.relinkOrWithdraw(ctx, register, due)
	case withdraws:
		return s.withdraw(ctx, due.Public)
	}
	return register.Recall(original)
}

// relinkOrWithdraw ties a copy to the document that its original was moved to, and withdraws it if there is none.
func (s *Service) relinkOrWithdraw(ctx context.Context, register publication.Register, due publication.Standing) error {
	if !s.Node.SpaceFreshness(due.Public.Scope.Space).State.Current() {
		return trails.ErrTooEarly
	}
	original, moved, err := register.MovedTo(due.Trail.Current)
	if err == nil && moved {
		return register.Record(original, item.ID{}, due.Public)
	}
	s.Life.LogFailure("looking for a public copy's original", err) // In doubt it comes down.
	return s.withdraw(ctx, due.Public)
}

func (s *Service) isCurrent(in vault.Scope) bool {
	return s.Node.Freshness(in.Space, in.ID).State.Current()
}
