package documents

import (
	"cmp"
	"context"
	"io"

	"harborline/internal/app/locate"
	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// alter is write for an operation on a document that exists, or once did.
func (s *Service) alter(ctx context.Context, doc schema.Doc, opts schema.WriteOptions, op func(locate.Document) (vault.Entry, error)) (schema.Written, error) {
	return s.write(ctx, doc, opts, false, func(vault.Scope, vault.Write) (vault.Entry, error) {
		at, err := s.Finder.Find(doc)
		if err != nil {
			return vault.Entry{}, err
		}
		return op(at)
	})
}

// Remove deletes a document, and takes its public copy down. Its history stays.
func (s *Service) Remove(ctx context.Context, doc schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	var takedown *schema.Takedown
	out, err := s.alter(ctx, doc, opts, func(at locate.Document) (_ vault.Entry, err error) {
		if takedown, err = s.Publishing.TakeDown(ctx, at); err != nil {
			return vault.Entry{}, err
		}
		return s.Vault.Remove(ctx, at.Scope, at.Resource)
	})
	out.Takedown = takedown
	return out, s.Publishing.ConfirmTakedown(ctx, takedown, opts, err)
}

// Move renames a document, or makes it anew in another scope and deletes the old one. It never overwrites.
func (s *Service) Move(ctx context.Context, from, to schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	if to.Path == "" {
		return schema.Written{}, locate.ErrNoPath()
	} else if locate.IsBlank(to.Path) {
		return schema.Written{}, locate.ErrBlankPath()
	}
	var takedown *schema.Takedown
	out, err := s.alter(ctx, from, opts, func(at locate.Document) (vault.Entry, error) {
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
		takedown = s.Publishing.LeavingPublic(at, target)
		moved, err := s.moveGuarded(ctx, at, target, to.Path, opts.Consent)
		if err == nil && takedown == nil && target != at.Scope && target != publication.ScopeOf(target.Space) {
			takedown, err = s.Publishing.Moved(ctx, at.Doc(), vault.Doc{Scope: moved.Scope, Resource: moved.Resource})
		}
		return moved, err
	})
	out.Takedown = takedown
	return out, s.Publishing.ConfirmTakedown(ctx, takedown, opts, err)
}

// Restore makes an earlier version's text current again, by writing it anew on top of every concurrent version.
func (s *Service) Restore(ctx context.Context, doc schema.Doc, version string, opts schema.WriteOptions) (schema.Written, error) {
	return s.alter(ctx, doc, opts, func(at locate.Document) (vault.Entry, error) {
		old, err := s.Finder.VersionOf(s.Finder.OwnerOf(at, doc, version), version)
		if err == nil {
			err = s.Disclosure.PassAgain(ctx, old, opts.Consent)
		}
		if err != nil {
			return vault.Entry{}, err
		}
		return s.Vault.Restore(ctx, at.Scope, old.Resource, old.Version)
	})
}

// moveCleaned moves a version of a document as the cleaned copy that the guard made of it.
func (s *Service) moveCleaned(ctx context.Context, at locate.Document, version item.ID, to vault.Scope, path string, cleaned io.Reader) (vault.Entry, error) {
	if _, err := s.Vault.Lookup(to, path); err == nil {
		return vault.Entry{}, vault.ErrExists
	}
	moved, err := s.Vault.Put(ctx, to, vault.Write{Path: path, New: true, Action: document.MovedHere}, cleaned)
	if err == nil {
		_, err = s.Vault.Supersede(context.WithoutCancel(ctx), at.Scope, at.Resource, []item.ID{version}, moved.Resource)
	}
	return moved, err
}

// moveGuarded takes a document to a scope, if the guard lets it.
func (s *Service) moveGuarded(ctx context.Context, at locate.Document, to vault.Scope, path string, consent schema.Consent) (vault.Entry, error) {
	if at.Scope == to {
		return s.moveWhole(ctx, at, to, path)
	}
	if err := cmp.Or(s.Names.Require(at.Scope, authority.Write), s.Catalog.CheckNotGuestCopy(at.Scope, "moved"), s.Catalog.CheckNotGuestGroup(to, anotherDocument)); err != nil {
		return vault.Entry{}, err
	}
	if old, ok := s.Publishing.Publications().Claimed(at.Doc()); ok && !old.Deleted && old.Scope != at.Scope && to == publication.ScopeOf(to.Space) {
		return vault.Entry{}, schema.Errorf(schema.CodeExists, "this document is public already, as %q", old.Path).
			WithHint("`harborline publish` updates that copy, at the same link")
	}
	passed, version, err := s.Disclosure.PassDocument(ctx, at, to, consent)
	if err != nil {
		return vault.Entry{}, err
	}
	if to == publication.ScopeOf(to.Space) {
		return s.Publishing.MoveToPublic(ctx, at, version, to, path, passed.Content)
	}
	if passed.Cleaned {
		return s.moveCleaned(ctx, at, version, to, path, passed.Content)
	}
	return s.moveWhole(ctx, at, to, path)
}
