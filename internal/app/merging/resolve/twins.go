package resolve

import (
	"context"
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Two documents at one path are both listed. Only where they have the same bytes, as when two
// people add the same file, does one go, and then only one that is nothing but those bytes.

// OnlyBytes reports whether a document has one version, and no comment, guest or public copy. In doubt it has more.
func (s Settler) OnlyBytes(in vault.Scope, resource item.ResourceID) bool {
	doc, _ := s.Node.Latest.Document(in.Space, resource)
	return doc.Versions == 1 && !doc.Previewed && !s.hasAttachments(vault.Doc{Scope: in, Resource: resource})
}

// hasAttachments reports whether a document has a comment, a guest or a public copy. In doubt it has.
func (s Settler) hasAttachments(doc vault.Doc) bool {
	_, commented := s.Node.Latest.Document(doc.Scope.Space, vault.MarginOf(doc.Scope, doc.Resource))
	copies, err := s.Vault.Notes(doc.Scope, note.CopyTopic+doc.Resource.String())
	return err != nil || commented || len(copies) > 0 || s.mayBeShared(doc.Scope, doc.Resource)
}

func (s Settler) mayBeShared(in vault.Scope, resource item.ResourceID) bool {
	var groups []authority.ScopeID
	err := s.Node.Graph(in.Space, func(g *authority.Graph) { groups = slices.Clone(g.Scopes()) })
	return err != nil || slices.ContainsFunc(groups, func(group authority.ScopeID) bool {
		notes, err := s.Vault.Notes(in, note.ShareTopic+group.String())
		return err != nil || slices.ContainsFunc(notes, func(n vault.Note) bool {
			var share note.Share
			return codec.Unmarshal(n.Value, &share) == nil && share.Resource == resource
		})
	})
}

// Fold ends a document that this device put at a path before the one that had the path arrived, if that has the same bytes.
// It ends as a moved one does, so that an edit of it follows.
func (s Settler) Fold(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	stray, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || stray.Action != document.Placed || stray.Author != s.Device || !s.OnlyBytes(in, resource) {
		return err
	}
	first, err := s.Vault.Lookup(in, stray.Path)
	if err != nil || first.Resource == resource {
		return err
	} else if first.Locked {
		return vault.ErrNoKey
	}
	if same, err := s.joiner(ctx, in, resource).same(&draft{Entry: stray}, &draft{Entry: first}); err != nil || !same {
		return err
	}
	_, err = s.Vault.Supersede(ctx, in, resource, []item.ID{stray.Version}, first.Resource)
	return err
}

// DropTwin deletes one of two versions' documents, which have the same path and bytes, unless both are more than those.
func (s Settler) DropTwin(ctx context.Context, earlier, later vault.Entry) error {
	in, drop := later.Scope, later
	if !s.OnlyBytes(in, later.Resource) {
		if drop = earlier; later.Action == document.Placed || !s.OnlyBytes(in, earlier.Resource) {
			return nil
		}
		// A device that knows less may be deleting the later one. An edit wins over that, so that one of them stays.
		if _, err := s.Vault.Amend(ctx, in, vault.Write{Resource: later.Resource, Parents: []item.ID{later.Version}, Time: later.Time}); err != nil {
			return err
		}
	}
	_, err := s.Vault.TidyAway(ctx, in, drop.Resource, []item.ID{drop.Version})
	return err
}

// SameBytes reports whether two versions are known to have the same content.
func (s Settler) SameBytes(ctx context.Context, a, b vault.Entry) bool {
	same, err := s.joiner(ctx, a.Scope, a.Resource).same(&draft{Entry: a}, &draft{Entry: b})
	return err == nil && same
}
