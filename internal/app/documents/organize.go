package documents

import (
	"cmp"
	"context"
	"errors"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// alter is write for an operation on a document that exists, or once did.
func (s *Service) alter(ctx context.Context, doc schema.Doc, opts schema.WriteOptions, op func(context.Context, locate.Document) (vault.Entry, error)) (schema.Written, error) {
	ctx = awaitsave.Patient(ctx, opts.Timeout)
	return s.write(ctx, doc, opts, false, func(_ vault.Scope, w vault.Write) (vault.Entry, error) {
		at, err := s.Finder.Find(doc)
		if err != nil {
			return vault.Entry{}, err
		}
		if w.Check == nil {
			return op(ctx, at)
		}
		conditional, err := s.Vault.Provided(ctx, at.Doc(), w.Check)
		if err != nil {
			return vault.Entry{}, err
		}
		return op(conditional, at)
	})
}

// Remove deletes a document, and takes its public copy down. Its history stays.
func (s *Service) Remove(ctx context.Context, doc schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	var takedown *schema.Takedown
	var removed vault.Doc
	out, err := s.alter(ctx, doc, opts, func(ctx context.Context, at locate.Document) (_ vault.Entry, err error) {
		removed = at.Doc()
		if takedown, err = s.Publishing.TakeDown(ctx, at); err != nil {
			return vault.Entry{}, err
		}
		return s.Vault.Remove(ctx, at.Scope, at.Resource)
	})
	if out.Takedown = takedown; takedown != nil {
		err = s.Publishing.AfterTakeDown(removed, err)
	}
	return out, s.Guests.ConfirmEnds(ctx, removed, opts, s.Publishing.ConfirmTakedown(ctx, takedown, opts, err))
}

// Move renames a document, or makes it anew in another scope and ends the old one once that is saved. It never overwrites.
// The state is the weaker of those two steps.
func (s *Service) Move(ctx context.Context, from, to schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	if to.Path == "" {
		return schema.Written{}, locate.ErrNoPath()
	} else if locate.IsBlank(to.Path) {
		return schema.Written{}, locate.ErrBlankPath()
	}
	if _, err := awaitsave.NewWait(opts); err != nil {
		return schema.Written{}, err
	}
	var takedown *schema.Takedown
	var original vault.Doc
	var written vault.Entry
	unwaited := opts
	unwaited.Wait = schema.Pending
	out, err := s.alter(ctx, from, unwaited, func(ctx context.Context, at locate.Document) (vault.Entry, error) {
		target, err := s.Names.Scope(cmp.Or(to.Scope, from.Scope))
		if err != nil {
			return vault.Entry{}, err
		}
		if err := s.Names.Require(target, authority.Write); err != nil {
			return vault.Entry{}, err
		}
		if err := s.Settler().Merge(ctx, at.Scope, at.Resource); err != nil {
			return vault.Entry{}, err
		}
		if err := s.Moves().CheckFree(at.Resource); err != nil {
			return vault.Entry{}, err
		}
		takedown = s.Publishing.LeavingPublic(at, target)
		moved, err := s.moveGuarded(ctx, at, target, to.Path, opts)
		if err == nil && takedown == nil && target != at.Scope && target != publication.ScopeOf(target.Space) {
			takedown, err = s.Publishing.Moved(ctx, at.Doc(), vault.Doc{Scope: moved.Scope, Resource: moved.Resource})
		}
		original, written = at.Doc(), moved
		return moved, err
	})
	if err != nil {
		return out, err
	}
	batch, ended := awaitsave.NewBatch(opts), schema.Replicated
	if written.Scope != original.Scope {
		if ended = s.Moves().Await(ctx, original, batch); s.Moves().HasLost(original, written.Resource) {
			return out, schema.Errorf(schema.CodeMoved, "a colleague has just moved it elsewhere, and their move stands").WithHint("`harborline status` says where it is")
		}
	}
	out.State = awaitsave.Weaker(ended, batch.Await(ctx, s.Progress, written.Scope.Space, written.Version))
	out.Takedown, out.Trouble = takedown, batch.Trouble
	return out, s.Guests.ConfirmEnds(ctx, original, opts, s.Publishing.ConfirmTakedown(ctx, takedown, opts, opts.Explain(out.State, out.Trouble)))
}

// Moves returns what finishes this device's moves.
func (s *Service) Moves() moves.Service {
	return moves.Service{Open: s.Moving, Settler: s.Settler(), Life: s.Life, Progress: s.Progress}
}

// Restore makes an earlier version's text current again, by writing it anew on top of every concurrent version.
func (s *Service) Restore(ctx context.Context, doc schema.Doc, version string, opts schema.WriteOptions) (schema.Written, error) {
	return s.alter(ctx, doc, opts, func(ctx context.Context, at locate.Document) (vault.Entry, error) {
		if err := s.Moves().CheckFree(at.Resource); err != nil { // The text would follow the move, and replace the copy's.
			return vault.Entry{}, err
		}
		old, err := s.Finder.VersionOf(s.Finder.OwnerOf(at, doc, version), version)
		var blanks catalog.Blanks
		if err == nil {
			blanks, err = s.Catalog.BlanksOf(vault.Doc{Scope: at.Scope, Resource: old.Resource})
		}
		if err == nil && !blanks.Has(old.Version) {
			err = s.Finder.CheckShown(locate.Document{Scope: at.Scope, Resource: old.Resource}, old.Version)
		}
		if err == nil {
			err = s.Disclosure.PassAgain(ctx, old, opts.Consent)
		}
		if err != nil {
			return vault.Entry{}, err
		} else if blanks.Has(old.Version) && !old.Deleted {
			return s.restoreBlanked(ctx, old, blanks)
		}
		restored, err := s.Vault.Restore(ctx, at.Scope, old.Resource, old.Version)
		if doc := (vault.Doc{Scope: at.Scope, Resource: old.Resource}); errors.Is(err, vault.ErrMoved) && s.Vault.Trail(doc).Fate == vault.FateUnseen && !leftovers.MayBe(s.Vault, doc, leftovers.History, leftovers.Text) {
			return s.restoreAnew(ctx, old, opts.Consent)
		}
		return restored, err
	})
}

// restoreAnew begins a document with the text of one that has moved out of sight. Its copy may have been lost, or
// hidden on purpose, and no device can tell which. So every reader counts as new, and the history stays closed.
func (s *Service) restoreAnew(ctx context.Context, old vault.Entry, consent schema.Consent) (vault.Entry, error) {
	if _, err := s.Vault.Lookup(old.Scope, old.Path); !errors.Is(err, vault.ErrNotFound) {
		return vault.Entry{}, cmp.Or(err, vault.ErrExists)
	} else if held, asks := errors.AsType[*schema.Error](s.Disclosure.PassBack(ctx, old, consent)); asks {
		held.Code, held.Message = schema.CodeMoved, held.Message+", since it has been moved elsewhere"
		return vault.Entry{}, held
	}
	content, err := s.Vault.Open(old.Scope, old.Resource, old.Version)
	if err == nil {
		err = leftovers.NoteRestored(s.Vault, vault.Doc{Scope: old.Scope, Resource: old.Resource})
	}
	if err != nil {
		return vault.Entry{}, err
	}
	return s.Vault.Put(ctx, old.Scope, vault.Write{Path: old.Path, New: true, Mode: old.Mode, Action: document.MovedHere, Origin: old.Resource}, content)
}

// copyCleaned begins a move with the cleaned copy that the guard made.
func (s *Service) copyCleaned(ctx context.Context, cleaned door.Cleared) (vault.Entry, error) {
	original, to, path := cleaned.Exit().From.Resource, cleaned.Exit().To, cleaned.Exit().Path
	if _, err := s.Vault.Lookup(to, path); err == nil {
		return vault.Entry{}, vault.ErrExists
	}
	return s.Vault.Put(ctx, to, vault.Write{Path: path, New: true, Action: document.MovedHere, Origin: original}, cleaned)
}

// ClearMove takes a document through the door, on its way to another scope.
func (s *Service) ClearMove(ctx context.Context, at locate.Document, to vault.Scope, path string, opts schema.WriteOptions) (door.Cleared, error) {
	base, err := s.Finder.Version(at, opts.Base)
	if err := cmp.Or(s.Catalog.CheckNotGuestCopy(at.Scope, "moved"), err); err != nil {
		return door.Cleared{}, err
	}
	return s.Door.Clear(door.Begin(ctx, opts.Timeout), door.Exit{From: at.Doc(), Expected: base, To: to, Path: path, Consent: opts.Consent})
}

// moveGuarded renames a document, or begins its move to another scope if the guard lets it.
func (s *Service) moveGuarded(ctx context.Context, at locate.Document, to vault.Scope, path string, opts schema.WriteOptions) (vault.Entry, error) {
	if at.Scope == to {
		return s.Vault.Rename(ctx, at.Scope, at.Resource, path)
	}
	if err := cmp.Or(s.Names.Require(at.Scope, authority.Write), s.Catalog.CheckNotGuestGroup(to, anotherDocument)); err != nil {
		return vault.Entry{}, err
	}
	if _, err := s.Publishing.Publications().AllCopies(at.Doc()); err != nil { // What becomes of those has to be told.
		return vault.Entry{}, err
	}
	if old, ok := s.Publishing.Publications().Claimed(at.Doc()); ok && !old.Deleted && old.Scope != at.Scope && to == publication.ScopeOf(to.Space) {
		return vault.Entry{}, schema.Errorf(schema.CodeExists, "this document is public already, as %q", old.Path).
			WithHint("`harborline publish` updates that copy, at the same link")
	}
	if m, copied, found := s.Moves().Abandoned(ctx, at.Doc(), to, path); found {
		s.Moves().Add(m)
		return copied, nil
	}
	passed, err := s.ClearMove(ctx, at, to, path, opts)
	if err != nil {
		return vault.Entry{}, err
	}
	version := passed.Entry.Version
	plan := moves.Plan{From: at.Doc(), To: to, Path: path}
	if passed.Cleaned || to == publication.ScopeOf(to.Space) {
		plan.Seen = version
	}
	if passed.Cleaned { // It is in memory already.
		if plan.Cleaned, passed, err = passed.Sum(); err != nil {
			return vault.Entry{}, err
		}
	}
	done, err := s.Moves().Announce(ctx, plan)
	defer done()
	if err != nil {
		return vault.Entry{}, err
	}
	var copied vault.Entry
	seen := []item.ID{version}
	switch {
	case to == publication.ScopeOf(to.Space):
		copied, err = s.Publishing.MoveToPublic(ctx, passed)
	case passed.Cleaned:
		copied, err = s.copyCleaned(ctx, passed)
	default:
		copied, seen, err = s.Door.Copy(ctx, passed)
	}
	if err == nil {
		s.Moves().Add(moves.Move{From: at.Doc(), Seen: seen, To: vault.Doc{Scope: to, Resource: copied.Resource}, Copy: copied.Version})
	}
	return copied, err
}
