package settle

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Follow carries some of the edits that a move left behind to where the document is now.
// If anyone there could not read them here, or this device may not write there, they stay for review.
func (s Settler) Follow(ctx context.Context, in vault.Scope, resource item.ResourceID, which func(edit vault.Entry) bool) error {
	moved, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || len(moved.LeftBehind) == 0 {
		return err
	}
	if there, found := s.Vault.Successor(moved); !found || s.Widens(in, there.Scope) {
		return nil
	}
	for _, version := range moved.LeftBehind {
		if edit, err := s.Vault.Stat(in, resource, version); err != nil || !which(edit) {
			continue
		}
		if _, err := s.Accept(ctx, in, resource, version); err != nil && !errors.Is(err, ErrOutOfReach) {
			return err
		}
	}
	return nil
}

// Widens reports whether someone may read to who may not read from. In doubt someone may.
func (s Settler) Widens(from, to vault.Scope) bool {
	wider := true
	if from.Space == to.Space && to.ID != to.Space.Public() {
		_ = s.Node.Graph(to.Space, func(g *authority.Graph) {
			wider = slices.ContainsFunc(g.Readers(to.ID), func(reader identity.Chain) bool {
				return g.DeviceLevel(reader.Device(), from.ID) < authority.Read
			})
		})
	}
	return wider
}
