package publishing

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// eraseAllWithdrawn erases from a space's public history the copies that have been withdrawn, where
// this device is an admin. It goes by what is stored, so it also finishes after a crash.
func (s *Service) eraseAllWithdrawn(ctx context.Context, space authority.SpaceID) (failed error) {
	for _, doc := range s.Node.Reader.Documents(space, space.Public()) {
		if doc.Versions > 1 {
			failed = errors.Join(failed, s.eraseWithdrawn(ctx, publication.Doc{Scope: publication.ScopeOf(space), Resource: doc.Resource}))
		}
	}
	return failed
}

// eraseWithdrawn leaves the withdrawal, which is what makes followers delete their copies. It also
// leaves what was written straight into the public scope, since that may be nowhere else.
func (s *Service) eraseWithdrawn(ctx context.Context, public publication.Doc) error {
	if !s.administers(public.Scope) {
		return nil
	}
	log, err := s.Vault.Log(public.Scope, public.Resource)
	var doomed []item.ID
	withdrawn := map[item.ID]bool{}
	for _, r := range slices.Backward(log) {
		if withdrawn[r.Version] && !r.Deleted && s.Publications().IsCopy(public.Scope.Space, r.Version) {
			doomed = append(doomed, r.Version)
		}
		if withdrawn[r.Version] || r.Deleted && !r.SetAside {
			for _, parent := range r.Parents {
				withdrawn[parent] = true
			}
		}
	}
	if len(doomed) > 0 {
		_, err = s.Vault.EraseVersions(ctx, public.Scope, public.Resource, doomed)
	}
	return err
}
