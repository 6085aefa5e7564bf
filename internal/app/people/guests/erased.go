package guests

import (
	"context"
	"errors"
	"path"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A share's copy is erased with its original. An admin's erasure of the whole document covers what had yet to reach it.
// Any other names its versions, so the guest's edits that nobody had taken in are first kept for review.

// eraseCopy erases a share's copy, with its comments and conflict copies. erased is where its original was last.
func (s *Service) eraseCopy(ctx context.Context, l link, erased vault.Doc) error {
	if eraser := &s.Node.Eraser; s.guestCouldWrite(l) && !eraser.ErasedWhole(erased.Scope.Space, erased.Scope.ID, erased.Resource) &&
		!eraser.WasErased(l.group.Space, l.group.ID, l.copyID()) {
		if kept, err := s.newRound(ctx, l, new(sums)).keepUntaken(erased.Scope); err != nil {
			return err
		} else if !kept {
			return leftovers.Note(s.Vault, vault.Doc{Scope: l.group, Resource: l.copyID()}, leftovers.Copy)
		}
	}
	for _, doc := range s.Node.Latest.Documents(l.group.Space, l.group.ID) {
		if _, err := s.Vault.EraseDocument(ctx, l.group, doc.Resource); err != nil && !errors.Is(err, vault.ErrNotFound) {
			return err
		}
	}
	return nil
}

// MayOutlast reports whether a guest's device can keep what is erased of a document, or of a share's group, without being waited for.
// The erasure in a copy waits for its guest only while the share lasts, and only an admin makes one.
func (s *Service) MayOutlast(erased vault.Doc) bool {
	if s.Catalog.GuestGroup(erased.Scope) != nil {
		return len(s.grantsOf(link{group: erased.Scope})) == 0
	}
	return slices.ContainsFunc(s.linksOf(locate.Document{Scope: erased.Scope, Resource: erased.Resource}), func(l link) bool {
		return !s.mayTend(l.team) || len(s.grantsOf(l)) == 0 || s.Vault.Trail(erased).Fate == vault.FateErased
	})
}

// MayHaveEdits reports whether any guest of a document has been able to edit it.
func (s *Service) MayHaveEdits(at locate.Document) bool {
	return slices.ContainsFunc(s.linksOf(at), s.guestCouldWrite)
}

// guestCouldWrite reports whether a share has ever let anyone write.
func (s *Service) guestCouldWrite(l link) (could bool) {
	_ = s.Node.Graph(l.group.Space, func(g *authority.Graph) { // an unknown space has no grants
		could = slices.ContainsFunc(g.Grants(), func(grant authority.Grant) bool { return grant.Scope == l.group.ID && grant.Level >= authority.Write })
	})
	return could
}

// keepUntaken keeps for review, in a scope, the guest's edits that were never taken in. It reports false if they cannot go there.
func (r *round) keepUntaken(in vault.Scope) (kept bool, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, cutsWait)
	defer cancel()
	if !r.isCurrent(r.link) || r.Node.AwaitCuts(ctx, r.group.Space, r.group.ID) != nil || r.Node.Latest.AwaitHistory(ctx, r.group.Space, r.copyID()) != nil {
		return false, errNotCurrent
	}
	if r.theirs, err = r.Vault.Log(r.group, r.copyID()); errors.Is(err, vault.ErrNotFound) { // It was deleted before this admin came.
		return true, nil
	} else if err != nil {
		return false, err
	}
	settled, err := r.settled()
	if err != nil {
		return false, err
	}
	for _, v := range r.theirs {
		if settled[v.Version] || !v.Changes() || v.Deleted || goesOn(v, r.theirs) {
			continue
		} else if repeats, err := r.repeatsSettled(v, settled); err != nil {
			return false, err
		} else if repeats {
			continue
		} else if !r.mayKeepIn(in) {
			return false, nil
		} else if v.Locked {
			return false, vault.ErrNoKey
		} else if err := r.saveBeside(r.copyID(), v.Version, in); err != nil {
			return false, err
		}
	}
	if strays, err := r.strays(); err != nil || len(strays) > 0 && !r.mayKeepIn(in) {
		return false, err
	}
	return true, r.keepStrays(in)
}

// mayKeepIn reports whether this device can put a guest's words in a scope, and so shows them to nobody new.
func (r *round) mayKeepIn(in vault.Scope) bool {
	level, _ := r.Catalog.LevelIn(in) // an unknown space gives no rights
	return level >= authority.Write && (in == r.team || !r.settler().Widens(r.team, in))
}

// repeatsSettled reports whether a version of the copy has only the bytes of one that the original had too, as after a rename.
func (r *round) repeatsSettled(v vault.Revision, settled map[item.ID]bool) (bool, error) {
	for _, old := range r.theirs {
		if !settled[old.Version] || old.Size != v.Size || old.Deleted || old.Locked || v.Locked {
			continue
		}
		a, errA := r.sum(r.group, r.copyID(), v.Version)
		b, errB := r.sum(r.group, r.copyID(), old.Version)
		if err := errors.Join(errA, errB); err != nil || a == b {
			return err == nil, err
		}
	}
	return false, nil
}

// saveBeside does so with one version, and waits until the loss of this device would not lose it.
func (r *round) saveBeside(resource item.ResourceID, id item.ID, in vault.Scope) error {
	version, err := r.Vault.Stat(r.group, resource, id)
	if err != nil {
		return err
	}
	made, err := r.settler().KeepForReview(r.ctx, version, in, path.Base(version.Path))
	if errors.Is(err, replicate.ErrErased) || errors.Is(err, vault.ErrWithheld) { // It was made before.
		return nil
	} else if err != nil || made.Author != r.Device.ID() {
		return err
	}
	safe := replicate.Saved
	if moves.IsAlone(r.Node, r.Device.ID(), in) {
		safe = replicate.Local
	}
	ctx, cancel := context.WithTimeout(r.ctx, cutsWait)
	defer cancel()
	if _, err := r.Node.Writes.Await(ctx, in.Space, made.Version, safe); err != nil {
		return errNotCurrent
	}
	return nil
}
