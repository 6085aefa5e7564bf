package documents

import (
	"context"
	"errors"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// beginNothingForGuest turns a write to a path in a guest group into one to the document that has the path, or had it.
// So a guest who deletes the copy and puts it again goes on with the copy.
func (s *Service) beginNothingForGuest(in vault.Scope, w *vault.Write) error {
	refusal := s.Catalog.CheckNotGuestGroup(in, anotherDocument)
	if refusal == nil || w.Resource != (item.ResourceID{}) {
		return nil
	} else if schema.CodeOf(refusal) != schema.CodeForbidden { // It is not known to be one.
		return refusal
	}
	there, err := s.Vault.LookupAny(in, w.Path)
	if errors.Is(err, vault.ErrNotFound) {
		return refusal
	}
	w.Resource, w.Path = there.Resource, ""
	return err
}

// writeText is write for a version with new words. It refuses those that their readers would never get.
func (s *Service) writeText(ctx context.Context, doc schema.Doc, opts schema.WriteOptions, pin bool, store func(vault.Scope, vault.Write) (vault.Entry, error)) (schema.Written, error) {
	return s.write(ctx, doc, opts, pin, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		if err := s.Catalog.CheckReachesTeam(vault.Doc{Scope: in, Resource: w.Resource}); err != nil {
			return vault.Entry{}, err
		}
		return store(in, w)
	})
}
