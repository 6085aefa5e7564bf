package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// JoinRivals is for two moves of one document that were made apart, given by their ends. Each copy gets what was done
// on the other's side, before its move or since, so that neither undoes a cut or a deletion. It can be repeated after a crash.
func (s Settler) JoinRivals(ctx context.Context, second, first vault.Entry) error {
	if folded, err := s.foldRival(ctx, second, first); folded || err != nil && !isLost(err) {
		return err
	}
	ours, _ := s.successor(ctx, second) // Both are read before either changes. One that is out of sight is zero.
	theirs, _ := s.successor(ctx, first)
	failures := []error{s.followRival(ctx, second, first), s.followRival(ctx, first, second)}
	// A copy that was deleted once both could be seen may have gone only as the second of two.
	isLate := func(now vault.Entry) bool { return second.Author != s.Device && now.Written.After(second.Written) }
	if !theirs.Deleted || !isLate(theirs) {
		failures = append(failures, s.followRivalsCopy(ctx, second, first, theirs))
	}
	if !ours.Deleted || !isLate(ours) && ours.Author == second.Author {
		failures = append(failures, s.followRivalsCopy(ctx, first, second, ours))
	}
	_, err := s.foldRival(ctx, second, first)
	return errors.Join(slices.DeleteFunc(append(failures, err), func(err error) bool { return isLost(err) || errors.Is(err, replicate.ErrContentGone) })...)
}

// foldRival ends the second move's copy if both were moved to the same place, and it has nothing that the other has not had.
// It ends as a moved one does, so that an edit of it follows.
func (s Settler) foldRival(ctx context.Context, second, first vault.Entry) (folded bool, _ error) {
	to, _ := s.Vault.MovedTo(second)
	other, _ := s.Vault.MovedTo(first)
	ours, hasOurs := s.Vault.Successor(second)
	theirs, hasTheirs := s.Vault.Successor(first)
	if !hasOurs || !hasTheirs || ours.Resource == theirs.Resource {
		return hasOurs && hasTheirs, nil
	} else if ours.Deleted || theirs.Deleted || ours.Resource != to.Resource || to.Scope != other.Scope || s.hasAttachments(to) {
		return false, nil
	}
	began, _ := s.Vault.Stat(other.Scope, other.Resource, s.oldest(other)) // Without it, only its present path counts.
	j := s.joiner(ctx, second.Scope, second.Resource)
	text := s.Vault.TextOf(vault.Doc{Scope: second.Scope, Resource: second.Resource}, second.Version)
	untouched := len(ours.Parents) == 0 && j.history.Includes([]item.ID{first.Version}, []item.ID{text})
	if ours.Path != began.Path && ours.Path != theirs.Path || !untouched && !s.SameBytes(ctx, ours, theirs) {
		return false, nil
	}
	_, err := s.Vault.Supersede(ctx, to.Scope, to.Resource, []item.ID{ours.Version}, other.Resource)
	return err == nil, err
}

// Reaches reports whether this device may write where a document has moved to.
func (s Settler) Reaches(moved vault.Entry) bool {
	there, found := s.Vault.Successor(moved)
	return found && s.mayWrite(s.Device, there.Scope)
}

func (s Settler) oldest(doc vault.Doc) item.ID {
	return ancestry.Of(&s.Node.Reader, doc.Scope.Space, doc.Resource).Oldest()
}

// followRival carries the changes that only the rival took along to the other's copy, on the terms of [Settler.Follow].
func (s Settler) followRival(ctx context.Context, moved, rival vault.Entry) (err error) {
	j, text := s.joiner(ctx, moved.Scope, moved.Resource), &draft{Entry: rival}
	for text.Action == document.MovedAway && len(text.Parents) > 0 {
		if text, err = j.load(text.Parents[0]); err != nil {
			return err
		}
	}
	there, found := s.successor(ctx, moved)
	if !found || text.Deleted || j.history.Includes([]item.ID{moved.Version}, []item.ID{text.Version}) {
		return nil
	} else if s.Widens(moved.Scope, there.Scope) || s.widensToGuests(moved.Scope, there) || !s.isInTime(ctx, moved, text.Version) {
		return j.carryCuts(moved, text)
	} else if _, err := j.carry(moved, text, false); !errors.Is(err, vault.ErrOutOfReach) {
		return err
	}
	return nil
}

// followRivalsCopy gives a move's copy what has been done to the rival's, whose current version is theirs.
// For more readers, or in a clash, it takes only the cuts.
func (s Settler) followRivalsCopy(ctx context.Context, moved, rival, theirs vault.Entry) error {
	there, found := s.successor(ctx, moved)
	switch {
	case !found || there.Deleted || theirs.Version == (item.ID{}) || theirs.Action == document.MovedAway || !s.mayWrite(s.Device, there.Scope):
		return nil
	case theirs.Deleted && theirs.Marks.Has(document.Final):
		to, _ := s.Vault.MovedTo(moved) // It has led there.
		_, err := s.removeCopy(ctx, s.Vault.Trail(to).Last())
		return err
	case theirs.Deleted || there.Scope.ID == there.Scope.Space.Public(): // Only a person publishes a text.
		return nil
	}
	j := s.joiner(ctx, moved.Scope, moved.Resource)
	base, err := j.load(s.Vault.TextOf(vault.Doc{Scope: rival.Scope, Resource: rival.Resource}, rival.Version))
	if err != nil {
		return err
	}
	joined, edit := &draft{Entry: there, standsFor: []item.ID{moved.Version}}, &draft{Entry: theirs, standsFor: []item.ID{rival.Version}}
	kept := false
	if !s.Widens(theirs.Scope, there.Scope) && !s.widensToGuests(theirs.Scope, there) {
		if kept, err = j.takeContent(joined, base, edit, false); err != nil {
			return err
		}
	}
	if !kept {
		cuts, err := j.cuts(edit, base, base)
		if err != nil {
			return err
		} else if gone, err := j.blankFrom(base, joined, cuts); err != nil {
			return err
		} else if !gone { // It cannot be blanked.
			return s.Vault.HoldForReview(ctx, there)
		}
	}
	_, err = j.update(there, joined)
	return err
}
