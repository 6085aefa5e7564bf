package settle

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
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
	if there, found := s.Vault.Successor(moved); !found || s.Widens(in, there.Scope) || s.widensToGuests(in, there) {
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

// widensToGuests reports whether a document has a guest who may not read from. In doubt it has.
func (s Settler) widensToGuests(from vault.Scope, doc vault.Entry) bool {
	return slices.ContainsFunc(s.Vault.Topics(doc.Scope, note.ShareTopic), func(topic string) bool {
		group, invalid := authority.ParseScopeID(topic[len(note.ShareTopic):])
		notes, err := s.Vault.Notes(doc.Scope, topic)
		return err != nil || invalid == nil && slices.ContainsFunc(notes, func(n vault.Note) bool {
			var share note.Share
			return codec.Unmarshal(n.Value, &share) == nil && share.Resource == doc.Resource && s.Widens(from, vault.Scope{Space: doc.Scope.Space, ID: group})
		})
	})
}
