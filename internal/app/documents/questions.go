package documents

import (
	"context"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Questions lists what merges ask about a document, about those of a scope if none is named, or about all if no scope is.
func (s *Service) Questions(ctx context.Context, doc schema.Doc) ([]schema.Question, error) {
	if doc.Path != "" || doc.Resource != "" {
		at, err := s.Finder.FindCurrent(doc)
		if err != nil {
			return nil, err
		}
		list, err := s.questionsOf(ctx, at.Doc())
		return list, locate.About(doc, err)
	}
	var scopes []vault.Scope
	if doc.Scope != "" {
		in, err := s.Names.ReadableScope(doc.Scope)
		if err != nil {
			return nil, err
		}
		scopes = append(scopes, in)
	} else {
		for _, space := range s.Node.Spaces() {
			for _, id := range s.Catalog.ReadableScopes(space) {
				scopes = append(scopes, vault.Scope{Space: space, ID: id})
			}
		}
	}
	var all []schema.Question
	for _, in := range slices.DeleteFunc(scopes, s.Catalog.Deleted) {
		asked := s.Vault.Asked(in)
		for _, listed := range s.Node.Latest.Documents(in.Space, in.ID) {
			if listed.Versions < 2 && !slices.Contains(asked, listed.Resource) && len(s.Vault.Forerunners(vault.Doc{Scope: in, Resource: listed.Resource})) == 0 { // Nothing has been merged or duplicated.
				continue
			}
			list, _ := s.questionsOf(ctx, vault.Doc{Scope: in, Resource: listed.Resource}) // What cannot be read cannot be answered, and stays held.
			if all = append(all, list...); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
	}
	slices.SortFunc(all, func(a, b schema.Question) int {
		return strings.Compare(a.ScopePath+a.Path+a.ID, b.ScopePath+b.Path+b.ID)
	})
	return slices.CompactFunc(all, func(a, b schema.Question) bool { return a.ID == b.ID }), nil
}

// questionsOf returns those of a document and of its conflict copies.
func (s *Service) questionsOf(ctx context.Context, of vault.Doc) (list []schema.Question, _ error) {
	for _, resource := range append([]item.ResourceID{of.Resource}, s.Vault.CopiesOf(of)...) {
		current, err := s.Vault.Stat(of.Scope, resource, item.ID{})
		if resource != of.Resource && !vault.Unknown(err) && (err != nil || current.Shows.IsZero()) {
			continue
		} else if err != nil {
			return nil, err
		}
		open, err := s.Settler().Questions(ctx, current)
		if err != nil {
			return nil, err
		}
		for _, q := range open {
			list = append(list, schema.Question{
				ID: q.Merge.String(), Scope: of.Scope.ID.String(), ScopePath: s.Catalog.ScopePath(of.Scope), Resource: resource.String(), Path: s.Vault.NameOf(current),
				Holds: q.Holds, Words: q.Words, Sentences: q.Sentences, HeldOut: !current.Shows.IsZero(), Mine: s.showsOwnVersion(current),
			})
		}
	}
	return list, nil
}

func (s *Service) showsOwnVersion(made vault.Entry) bool {
	if made.Shows.IsZero() {
		return false
	}
	shown, err := s.Vault.Stat(made.Scope, made.Shows.Resource, made.Shows.Version)
	return err == nil && s.Catalog.AuthorsIn(made.Scope.Space)(shown.Author) == s.Device.Person().String()
}

// Answer ends some of a document's questions. It covers no other, so words that have come since are still asked about.
func (s *Service) Answer(ctx context.Context, req schema.AnswerRequest) (schema.Written, error) {
	if len(req.Questions) == 0 || slices.Contains(req.Questions, "") {
		return schema.Written{}, schema.Errorf(schema.CodeInvalid, "no question was named").WithHint("`harborline question list` shows them")
	}
	return s.alter(ctx, req.Doc, schema.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)}, func(ctx context.Context, at locate.Document) (vault.Entry, error) {
		current, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{})
		if err != nil {
			return vault.Entry{}, err
		} else if current.Locked {
			return vault.Entry{}, vault.ErrNoKey
		}
		open, err := s.Settler().Questions(ctx, current)
		if err != nil {
			return vault.Entry{}, err
		}
		var merges []item.ID
		for _, start := range req.Questions {
			named := 0
			for _, q := range open {
				if strings.HasPrefix(q.Merge.String(), start) {
					merges, named = append(append(merges, q.Merge), q.Repeats...), named+1
				}
			}
			if named != 1 {
				return vault.Entry{}, schema.Errorf(schema.CodeConflict, "%q names %d of the document's open questions", input.Clip(start), named).WithHint("`harborline question list` shows them")
			}
		}
		return s.Settler().Answer(ctx, current, merges)
	})
}
