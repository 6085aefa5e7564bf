package publishing

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An eraser may be no admin, or may not have heard of a publication. So an admin's device takes out of the
// public scope whatever is left there of an erased original: the versions made from it, and its name.

// EraseCopiesOfErased destroys the earlier public versions whose originals have been erased. A current one is withdrawn by [Service.WithdrawDue].
func (s *Service) EraseCopiesOfErased(ctx context.Context, space authority.SpaceID) (failed error) {
	public, register := publication.ScopeOf(space), s.Publications()
	if !s.administers(public) {
		return nil
	}
	sources := map[vault.Scope]map[item.ID]item.ID{}
	isTouched := func(doc vault.Doc) bool {
		return s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource) > 0 || s.Node.Eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource)
	}
	for _, doc := range s.Node.Reader.Documents(space, public.ID) {
		if doc.Versions < 2 {
			continue
		}
		var doomed []item.ID
		for _, link := range register.LinksTo(doc.Resource) {
			trail, in := s.Vault.Trail(link.Original), link.Original.Scope
			if !slices.ContainsFunc(trail.Docs, isTouched) {
				continue
			} else if sources[in] == nil {
				found, err := register.Sources(in)
				sources[in], failed = found, errors.Join(failed, err)
			}
			for _, r := range s.Node.Reader.History(space, doc.Resource) {
				source, known := sources[in][r.ID]
				if !slices.Contains(doc.Heads, r.ID) && !slices.Contains(doomed, r.ID) &&
					(known && s.Vault.ErasedAlong(trail, source) || trail.Fate == vault.FateErased && s.namesCopyOf(link, public, r.ID)) {
					doomed = append(doomed, r.ID)
				}
			}
		}
		if len(doomed) > 0 {
			_, err := s.Erase(ctx, publication.Doc{Scope: public, Resource: doc.Resource}, doomed, false)
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// namesCopyOf reports whether a version is a withdrawal with a name, from no later than the end of a link's run. Another document may have the copy by now.
func (s *Service) namesCopyOf(link publication.Link, public vault.Scope, id item.ID) bool {
	version, err := s.Vault.Stat(public, link.Public, id)
	return err == nil && isNamedWithdrawal(version) && version.Serial.Run() <= link.Serial.Run()+1
}

func isNamedWithdrawal(version vault.Entry) bool {
	return version.Deleted && version.Path != document.NoName
}

// eraseNameIfDue erases the name of a withdrawn copy whose original has been erased.
func (s *Service) eraseNameIfDue(ctx context.Context, register publication.Register, public publication.Doc) error {
	if !s.administers(public.Scope) {
		return nil
	}
	shown, _ := s.Vault.Stat(public.Scope, public.Resource, item.ID{}) // One that cannot be read is left.
	if !shown.Deleted || shown.Path == document.NoName && len(s.namedWithdrawals(public)) == 0 {
		return nil
	}
	links := register.LinksTo(public.Resource)
	if len(links) == 0 || slices.ContainsFunc(links, func(link publication.Link) bool { return s.Vault.Trail(link.Original).Fate != vault.FateErased }) {
		return nil
	} else if !s.isCurrent(public.Scope) { // Another document may have taken it over.
		return trails.ErrTooEarly
	}
	_, err := s.EraseName(ctx, public)
	return err
}

// EraseName puts a withdrawal with no name in the place of a withdrawn document's others.
func (s *Service) EraseName(ctx context.Context, public publication.Doc) ([]item.ID, error) {
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return nil, err
	}
	shown, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{})
	if err == nil && shown.Deleted && shown.Path != document.NoName {
		_, err = s.Vault.WithdrawName(ctx, public)
	}
	if unlock(); err != nil || !shown.Deleted {
		return nil, err
	} else if named := s.namedWithdrawals(public); len(named) > 0 {
		return s.Erase(ctx, public, named, false)
	}
	return nil, nil
}

func (s *Service) namedWithdrawals(public publication.Doc) (named []item.ID) {
	for _, r := range s.Node.Reader.History(public.Scope.Space, public.Resource) {
		if version, err := s.Vault.Stat(public.Scope, public.Resource, r.ID); err == nil && isNamedWithdrawal(version) {
			named = append(named, r.ID)
		}
	}
	return named
}
