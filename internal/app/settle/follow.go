package settle

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Follow carries some of the edits and deletions that a move left behind to where the document is now.
// If anyone there could not read them here, or this device may not write there, they stay for review.
func (s Settler) Follow(ctx context.Context, in vault.Scope, resource item.ResourceID, which func(edit vault.Entry) bool) error {
	moved, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || len(moved.LeftBehind) == 0 || moved.Action != document.MovedAway {
		return err
	}
	there, found := s.Vault.Successor(moved)
	if !found {
		return nil
	}
	widens := s.Widens(in, there.Scope) || s.widensToGuests(in, there)
	for _, version := range moved.LeftBehind {
		edit, err := s.Vault.Stat(in, resource, version)
		if err != nil || !which(edit) || widens && !edit.Deleted {
			continue
		}
		if moved, err = s.Vault.Stat(in, resource, item.ID{}); err != nil {
			return err
		} else if _, err := s.joiner(ctx, in, resource).carry(moved, &draft{Entry: edit}, false); err != nil && !errors.Is(err, ErrOutOfReach) {
			return err
		}
	}
	return nil
}

// FollowRival is for two moves of one document, given by their ends. It carries the changes that only the rival took along
// to the other's copy, on the terms of [Settler.Follow].
func (s Settler) FollowRival(ctx context.Context, moved, rival vault.Entry) (err error) {
	j, text := s.joiner(ctx, moved.Scope, moved.Resource), &draft{Entry: rival}
	for text.Action == document.MovedAway && len(text.Parents) > 0 {
		if text, err = j.load(text.Parents[0]); err != nil {
			return err
		}
	}
	there, found := s.Vault.Successor(moved)
	if !found || text.Deleted || j.history.Includes([]item.ID{moved.Version}, []item.ID{text.Version}) ||
		s.Widens(moved.Scope, there.Scope) || s.widensToGuests(moved.Scope, there) {
		return nil
	} else if _, err := j.carry(moved, text, false); !errors.Is(err, ErrOutOfReach) {
		return err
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

// hidesHistory reports whether someone reads a scope without its earlier versions. In doubt someone does.
func (s Settler) hidesHistory(in vault.Scope) bool {
	hides := true
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) {
		hides = slices.ContainsFunc(g.Readers(in.ID), func(reader identity.Chain) bool { return !g.MayOpen(reader.Device(), in.ID, g.Heads(), true) })
	})
	return hides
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
