package erasing

import (
	"context"
	"errors"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// mayEraseMargin reports why this device may not erase a document's comments.
func (j *job) mayEraseMargin(at locate.Document) error {
	if err := j.Vault.MayErase(j.ctx, at.Scope, vault.MarginOf(at.Scope, at.Resource), nil); !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	return nil
}

func (j *job) eraseMargin(at locate.Document) error {
	if err := j.order(vault.Doc{Scope: at.Scope, Resource: vault.MarginOf(at.Scope, at.Resource)}, nil); !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	return nil
}

// EraseComment destroys a reply, or a comment with its replies, and waits until that is confirmed.
func (s *Service) EraseComment(ctx context.Context, req schema.EraseCommentRequest) (schema.Erased, error) {
	at, err := s.Finder.Find(req.Doc)
	if err == nil {
		err = s.Names.Require(at.Scope, authority.Write)
	}
	if err != nil {
		return schema.Erased{}, err
	}
	home, remarks, err := s.Comments.RemarksOf(at, req.Comment)
	if err != nil {
		return schema.Erased{}, locate.About(req.Doc, err)
	}
	j := s.begin(ctx, at.Scope, false)
	j.out.Resource, j.out.Path = at.Resource.String(), req.Doc.Path
	erasures, err := s.Vault.EraseVersions(ctx, home.Scope, vault.MarginOf(home.Scope, home.Resource), remarks)
	if errors.Is(err, replicate.ErrNotAlone) {
		err = schema.Errorf(schema.CodeForbidden, "only an admin can erase someone else's comment, or one after which others have commented").
			WithHint("`harborline who SCOPE` lists the admins")
	}
	return j.finish(req.Waiting, j.note(home.Scope, erasures, locate.About(req.Doc, err)))
}
