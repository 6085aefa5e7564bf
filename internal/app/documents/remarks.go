package documents

import (
	"errors"
	"slices"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A remark that is set aside is reviewed like a version of the document that it is about.

// remarksToReview returns those of a resource, if it is a margin.
func (s *Service) remarksToReview(in vault.Scope, margin item.ResourceID, names schema.Names) (waiting []schema.Version, _ error) {
	subject, is := s.Vault.SubjectOf(in, margin)
	if !is {
		return nil, nil
	}
	path, err := s.lastPath(locate.Document{Scope: in, Resource: subject})
	if errors.Is(err, vault.ErrNotFound) { // It has been erased, or was deleted before this device was let in.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	remarks, _, err := s.Vault.Margin(s.Life.Ctx, in, subject)
	authorOf := s.Catalog.AuthorsIn(in.Space)
	for _, r := range remarks {
		if r.Withheld || !r.Standing.Waits() {
			continue
		}
		author, words := authorOf(r.Author), comments.Summary(r.Data)
		waiting = append(waiting, schema.Version{
			Version: r.ID.String(), Resource: subject.String(), Scope: in.ID.String(), Path: path, Spell: r.ID.String(),
			Comment: words, Size: int64(len(words)), Time: r.Written, Author: author, AuthorName: names[author], Device: r.Author.String(),
			State: apitypes.State(s.Node.Writes.State(in.Space, r.ID)), SetAside: true, Disputed: r.Standing == standing.Disputed,
		})
	}
	slices.SortStableFunc(waiting, func(a, b schema.Version) int { return b.Time.Compare(a.Time) })
	return waiting, err
}

func (s *Service) lastPath(at locate.Document) (string, error) {
	if current, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{}); err == nil {
		return current.Path, nil
	}
	log, err := s.Vault.LogBefore(at.Scope, at.Resource, item.ID{}, 1)
	if err != nil {
		return "", err
	}
	return log[0].Path, nil
}

// reviewRemark decides on a remark on a document, and reports whether an ID is that of one.
func (s *Service) reviewRemark(at locate.Document, id string, accept bool) (decision vault.Entry, is bool, _ error) {
	parsed, err := item.ParseID(id)
	if err != nil {
		return decision, false, nil
	}
	remark, err := s.Vault.OpenRemark(at.Scope, parsed)
	if err != nil || remark.Subject != at.Resource {
		return decision, false, nil
	}
	decision = vault.Entry{Scope: at.Scope, Resource: at.Resource}
	if decision.Path, err = s.lastPath(at); err == nil {
		decision.Version, err = s.Vault.ReviewRemark(remark, accept)
	}
	return decision, true, err
}
