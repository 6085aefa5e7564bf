package erasing

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// FinishDeletions has an owner's device delete the groups that were made in a space or group without knowing of its deletion.
func (s *Service) FinishDeletions(space authority.SpaceID) error {
	if !s.Catalog.Owns(space) {
		return nil
	}
	scopes := s.Catalog.ScopesOf(space)
	isDeleted := func(id authority.ScopeID) bool { return s.Node.Eraser.DeletedForGood(space, id) }
	if !slices.ContainsFunc(scopes, isDeleted) {
		return nil
	}
	for _, id := range scopes {
		if in := (vault.Scope{Space: space, ID: id}); id != space.Public() && !s.Catalog.Deleted(in) && slices.ContainsFunc(s.Catalog.Lineage(in), isDeleted) {
			if err := s.begin(s.Life.Ctx, in, false).deleteScope(in); err != nil {
				return err
			}
		}
	}
	return nil
}
