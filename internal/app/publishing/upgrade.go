package publishing

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// DeferEarlierUpdates erases the updates that a release up to 0.6.0 signed and no host has saved, and stores a deferred publication for each copy.
// They have not been through the door, and the hosts would serve them on arrival. It is due at each start, before any peer is called.
func (s *Service) DeferEarlierUpdates(ctx context.Context) (failed error) {
	for _, space := range s.Node.Spaces() {
		status, _ := s.Node.SpaceStatus(space) // It has just been listed.
		for _, resource := range status.PendingPublic {
			failed = errors.Join(failed, s.deferUpdate(ctx, vault.Doc{Scope: publication.ScopeOf(space), Resource: resource}))
		}
	}
	return failed
}

func (s *Service) deferUpdate(ctx context.Context, public vault.Doc) error {
	register := s.Publications()
	link, linked := register.OriginalOf(public.Resource)
	unsent, before, err := s.unsentUpdates(public)
	if err != nil {
		return err
	}
	isOnlyHere := func(version item.ID) bool { return s.hasOwnText(ctx, public, version) }
	if !linked || !slices.Contains(unsent, link.Version) || slices.ContainsFunc(unsent, isOnlyHere) {
		return nil
	} else if unchecked, err := register.IsUnchecked(public.Scope.Space, link.Version); !unchecked {
		return err
	}
	update, err := s.Vault.Stat(public.Scope, public.Resource, unsent[0])
	if err != nil || s.Door.Settler.SameBytes(ctx, update, before) { // It only renames the copy, or undoes an update.
		return err
	}
	sources, err := register.Sources(link.Original.Scope)
	if err != nil {
		return err
	}
	replaces, over := update.Serial.Run() != before.Serial.Run(), before
	if slices.ContainsFunc(unsent, func(id item.ID) bool { return !s.Node.Writes.WrittenAlone(public.Scope.Space, id) }) {
		// A host may have it after all, and would go back to the text that it corrected. So the copy is down until the update has been checked.
		if over, err = s.Vault.Remove(ctx, public.Scope, public.Resource); err != nil {
			return err
		}
	}
	if err := s.Unreleased.Edit(func(all map[item.ResourceID]Unreleased) error {
		req := schema.PublishRequest{Version: link.Source.String(), As: update.Path, Replace: replaces, Despite: true}
		deferred := &Deferred{Request: req, Over: []item.ID{over.Version}, Size: update.Size, Recalls: link.Recalls, Store: s.storeName()}
		all[public.Resource] = Unreleased{Public: public.Scope, Original: link.Original, Seen: []item.ID{link.Source}, Deferred: deferred}
		return nil
	}); err != nil {
		return err
	} else if _, err := s.Vault.EraseVersions(ctx, public.Scope, public.Resource, unsent); err != nil {
		return err
	}
	if link.Source = sources[before.Version]; replaces { // The copy is the other story's again.
		before = vault.Entry{}
	}
	return register.Renew(link, before)
}

// hasOwnText reports whether a later version of a copy was edited there, so that erasing it would lose work. In doubt it was.
func (s *Service) hasOwnText(ctx context.Context, public vault.Doc, id item.ID) bool {
	version, err := s.Vault.Stat(public.Scope, public.Resource, id)
	if err != nil || s.Publications().IsCopy(public.Scope.Space, id) {
		return err != nil
	}
	parent, err := s.Vault.Stat(public.Scope, public.Resource, version.Parents[0])
	return err != nil || !s.Door.Settler.SameBytes(ctx, version, parent)
}

// unsentUpdates returns the versions on top of a copy that is up which no other peer is known to have, newest first, and that copy.
func (s *Service) unsentUpdates(public vault.Doc) (unsent []item.ID, _ vault.Entry, _ error) {
	for next := (item.ID{}); ; {
		version, err := s.Vault.Stat(public.Scope, public.Resource, next)
		switch {
		case vault.Unknown(err):
			return nil, version, err
		case err != nil || version.Deleted || s.Vault.IsProvisional(version):
			return nil, version, nil
		case s.Node.Writes.State(public.Scope.Space, version.Version) >= replicate.Saved:
			return unsent, version, nil
		case len(version.Parents) == 0:
			return nil, version, nil
		}
		unsent, next = append(unsent, version.Version), version.Parents[0]
	}
}
