package publishing

import (
	"context"
	"errors"
	"maps"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// tidyPublic settles the public documents whose versions crossed a withdrawal, and erases the copies that
// have been withdrawn, where this device is an admin. It goes by what is stored, so it also finishes after a crash.
func (s *Service) tidyPublic(ctx context.Context, space authority.SpaceID, only trails.Only, links []publication.Link) (failed error) {
	register, isAdmin := s.Publications(), s.administers(publication.ScopeOf(space))
	for _, doc := range s.publicAmong(space, only, links) {
		public := publication.Doc{Scope: publication.ScopeOf(space), Resource: doc.Resource}
		if isAdmin && doc.Versions > 1 && s.mayHaveWithdrawal(public, doc) {
			if len(doc.Heads) > 1 {
				failed = errors.Join(failed, s.settle(ctx, public), s.settleCrossing(ctx, public))
			}
			failed = errors.Join(failed, s.eraseWithdrawnInTurn(ctx, public))
		}
		failed = errors.Join(failed, s.eraseNameIfDue(ctx, register, public))
	}
	return failed
}

// publicAmong returns the public documents that a look is about, given its links.
func (s *Service) publicAmong(space authority.SpaceID, only trails.Only, links []publication.Link) (docs []replicate.Document) {
	if only == nil {
		return s.Node.Reader.Documents(space, space.Public())
	}
	resources := maps.Clone(only)
	for _, link := range links {
		resources[link.Public] = true
	}
	for resource := range resources {
		if doc, held := s.Node.Reader.Document(space, resource); held && doc.Scope == space.Public() {
			docs = append(docs, doc)
		}
	}
	return docs
}

// settle withdraws a document again where serials alone do not give the right answer, as when two admins withdrew it
// apart and one published it again. Then what is shown may have missed a withdrawal, or a follower may prefer what is not shown.
func (s *Service) settle(ctx context.Context, public publication.Doc) error {
	if !s.administers(public.Scope) {
		return nil
	}
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	shown, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{})
	if err != nil {
		return err
	}
	log, err := s.Vault.Log(public.Scope, public.Resource)
	if err != nil {
		return err
	}
	wrong := !shown.Deleted && missedWithdrawal(log)[shown.Version]
	for _, head := range shown.Heads[1:] {
		other, err := s.Vault.Stat(public.Scope, public.Resource, head)
		wrong = wrong || err == nil && shown.Deleted && !other.Deleted && other.Serial >= shown.Serial
	}
	if !wrong {
		return nil
	} else if !s.isCurrent(public.Scope) {
		return trails.ErrTooEarly
	}
	_, err = s.Vault.RemoveSeen(ctx, public.Scope, public.Resource, onTopOf(shown, "").Parents)
	return err
}

// missedWithdrawal returns the versions of a history, oldest first, that do not follow all of its withdrawals.
func missedWithdrawal(log []vault.Revision) map[item.ID]bool {
	missed := map[item.ID]bool{}
	for _, withdrawal := range log {
		if !withdrawal.Deleted || !withdrawal.Standing.Admitted() {
			continue
		}
		knows := map[item.ID]bool{}
		for _, r := range log {
			knows[r.Version] = r.Version == withdrawal.Version || slices.ContainsFunc(r.Parents, func(id item.ID) bool { return knows[id] })
			missed[r.Version] = missed[r.Version] || !knows[r.Version]
		}
	}
	return missed
}

func (s *Service) eraseWithdrawnInTurn(ctx context.Context, public publication.Doc) error {
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	return s.eraseWithdrawn(ctx, public)
}

// Erase destroys those of some public versions that are still there. With withdraw, it first withdraws their document.
func (s *Service) Erase(ctx context.Context, public publication.Doc, versions []item.ID, withdraw bool) ([]item.ID, error) {
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if withdraw {
		if _, err := s.Vault.Remove(ctx, public.Scope, public.Resource); err != nil && !errors.Is(err, vault.ErrNotFound) {
			return nil, err
		}
	}
	for { // Another admin's device that hears of the withdrawal erases them too.
		erasures, err := s.Vault.EraseVersions(ctx, public.Scope, public.Resource, versions)
		left := slices.DeleteFunc(slices.Clone(versions), func(id item.ID) bool { return len(s.Vault.Revisions(public.Scope, public.Resource, id)) == 0 })
		switch {
		case err == nil || len(left) == len(versions):
			return erasures, err
		case len(left) == 0:
			return erasures, nil
		}
		versions = left
	}
}

// eraseWithdrawn needs the public scope's lock. It leaves the withdrawal, which is what makes followers delete their copies. It also
// leaves what was written straight into the public scope, since that may be nowhere else.
func (s *Service) eraseWithdrawn(ctx context.Context, public publication.Doc) error {
	if !s.administers(public.Scope) {
		return nil
	}
	log, err := s.Vault.Log(public.Scope, public.Resource)
	shown, errShown := s.Vault.Stat(public.Scope, public.Resource, item.ID{}) // If there is none, all are left.
	crossed, errCrossed := s.crossingOf(shown, log)
	if vault.Unknown(errShown) || errCrossed != nil {
		return errors.Join(errShown, errCrossed)
	}
	var doomed []item.ID
	missed := missedWithdrawal(log)
	if crossed != nil { // That one is for [Service.settleCrossing].
		delete(missed, crossed.update.Version)
	}
	for _, r := range log {
		if !missed[r.Version] || r.Deleted || !s.Publications().IsCopy(public.Scope.Space, r.Version) {
			continue
		}
		if version, err := s.Vault.Stat(public.Scope, public.Resource, r.Version); err == nil && version.Serial < shown.Serial || // Any other waits to be settled.
			shown.Serial > 0 && s.Vault.IsStub(public.Scope, r.Version) && !slices.Contains(shown.Heads, r.Version) {
			doomed = append(doomed, r.Version)
		}
	}
	if len(doomed) > 0 {
		_, err = s.Vault.EraseVersions(ctx, public.Scope, public.Resource, doomed)
	}
	return err
}
