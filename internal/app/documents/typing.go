package documents

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/typing"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// SaveTyped writes a version with the edits that led to it.
func (s *Service) SaveTyped(ctx context.Context, save schema.TypedSave) (schema.Written, error) {
	if save.Resource == "" || len(save.Base) == 0 {
		return schema.Written{}, schema.Errorf(schema.CodeInvalid, "a save needs the document's resource ID and a base")
	}
	opts := schema.WriteOptions{Wait: schema.Local, Base: save.Base[0], Merge: save.Base[1:], Fork: true}
	return s.writeText(ctx, schema.Doc{Scope: save.Scope, Resource: save.Resource}, opts, false, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		if in.ID == in.Space.Public() {
			return vault.Entry{}, schema.Errorf(schema.CodeForbidden, "a public document is changed by publishing it again")
		}
		story, err := typing.Load(s.Settler(), in, w.Resource, time.Now(), s.TypingSlack)
		if err != nil {
			return vault.Entry{}, err
		}
		save.Revive = save.Revive || s.Catalog.IsHeldBack(story.Current) // The team gets what its guest was typing.
		ready, err := story.Prepare(save)
		if err != nil {
			return vault.Entry{}, err
		} else if ready.Repeats != (item.ID{}) {
			return s.Vault.Stat(in, w.Resource, ready.Repeats)
		}
		if err := s.Disclosure.PassTyped(ctx, story.Current, w.Parents, ready.Content); err != nil {
			return vault.Entry{}, err
		}
		w.Edits, w.Action, w.MayDuplicate = ready.Edits, ready.Action, true
		saved, err := s.Vault.Put(ctx, in, w, bytes.NewReader(ready.Content))
		if err == nil && save.Revive {
			err = s.revive(ctx, saved)
		}
		return saved, err
	})
}

// PutEdit is Put for a change to one passage of opts.Base. It goes ahead if a colleague has typed on meanwhile.
func (s *Service) PutEdit(ctx context.Context, doc schema.Doc, content io.Reader, opts schema.WriteOptions) (schema.Written, error) {
	opts.Fork = true
	return s.write(ctx, doc, opts, false, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		passed, err := s.Disclosure.Pass(ctx, in, doc, content, opts.Consent)
		if err != nil {
			return vault.Entry{}, err
		}
		if status, _ := s.Node.SpaceStatus(in.Space); status.State != replicate.Offline { // The write has found the space.
			w.Edits = typing.Edit(time.Now())
		}
		w.Action, w.MayDuplicate = document.Saved, true
		return s.Vault.Put(ctx, in, w, passed.Content)
	})
}

// revive accepts a save that a deletion has left behind, since its author has asked to bring the document back.
func (s *Service) revive(ctx context.Context, saved vault.Entry) error {
	now, err := s.Vault.Stat(saved.Scope, saved.Resource, item.ID{})
	if slices.Contains(now.LeftBehind, saved.Version) && now.Action != document.MovedAway {
		_, err = s.Settler().Accept(ctx, saved.Scope, saved.Resource, saved.Version)
	}
	return err
}

// Typed returns the edits that an editor lacks.
func (s *Service) Typed(ctx context.Context, req schema.TypedRequest) (schema.Typed, error) {
	at, err := s.Finder.Find(req.Doc)
	if err != nil {
		return schema.Typed{}, err
	}
	story, err := typing.Load(s.Settler(), at.Scope, at.Resource, time.Now(), s.TypingSlack)
	if err != nil {
		return schema.Typed{}, locate.About(req.Doc, err)
	}
	if settled, err := story.Settle(ctx); err == nil {
		story = settled
	} else if !errors.Is(err, vault.ErrForbidden) && !errors.Is(err, vault.ErrNoKey) && ctx.Err() == nil {
		s.Life.LogFailure("settling concurrent versions", err)
	}
	authorOf := s.Catalog.AuthorsIn(at.Scope.Space)
	if story.Shown, err = s.Catalog.ShownVersions(at.Doc()); err != nil {
		return schema.Typed{}, locate.About(req.Doc, err)
	}
	typed, err := story.CatchUp(req, s.listed(story.Current), authorOf)
	typed.Erasures = s.Node.Eraser.CountFor(at.Scope.Space, at.Scope.ID, at.Resource)
	typed.Document = s.Finder.DescribeDocument(story.Current, authorOf)
	if typed.Document.Moved && len(typed.Base) == 1 { // What matters to the editor is how safe its own text is.
		own, _ := item.ParseID(typed.Base[0]) // the story wrote it
		typed.Document.State = apitypes.State(s.Node.Writes.State(at.Scope.Space, own))
	}
	for _, c := range story.Conflicts(ctx, req) {
		typed.Conflicts = append(typed.Conflicts, schema.TypedConflict{Kept: c.Kept.String(), Other: c.Of.String(), Copy: s.Finder.DescribeDocument(c.Document, authorOf)})
	}
	return typed, locate.About(req.Doc, err)
}
