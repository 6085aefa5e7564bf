package settle

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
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
	if there, found := s.Vault.Successor(moved); !found || s.widens(in, there.Scope) {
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

// widens reports whether someone may read to who may not read from. In doubt someone may.
func (s Settler) widens(from, to vault.Scope) bool {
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

// Fold deals with a document that this device put at a path before the document that
// had the path arrived. It writes the version that the put would have made, and ends the stray document.
// The first document's later versions stay concurrent, as they would for any write made offline.
func (s Settler) Fold(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	j := s.joiner(ctx, in, resource)
	stray, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || stray.Deleted || len(stray.Heads) > 1 || stray.Author != s.Device {
		return err
	}
	if start, err := j.load(j.history.Oldest()); err != nil || start.Action != document.Placed || start.Author != s.Device || start.Since != stray.Since {
		return err
	}
	first, err := s.Vault.Lookup(in, stray.Path)
	if err != nil || first.Resource == resource {
		return err
	} else if first.Locked {
		return vault.ErrNoKey
	}
	parent, err := s.currentAt(first, stray)
	if err != nil {
		return err
	}
	there := false
	for _, other := range []vault.Entry{first, parent} {
		if same, err := j.same(&draft{Entry: stray}, &draft{Entry: other}); err != nil {
			return err
		} else if same {
			there = true
		}
	}
	if !there {
		if _, err := j.copyOnto(parent, &draft{Entry: stray}, document.Saved); err != nil {
			return err
		}
	}
	_, err = s.Vault.Supersede(ctx, in, resource, []item.ID{stray.Version}, first.Resource)
	return err
}

// currentAt returns the latest version that a document had at its path when stray was written, or else its current one.
func (s Settler) currentAt(doc, stray vault.Entry) (vault.Entry, error) {
	log, err := s.Vault.Log(doc.Scope, doc.Resource)
	for _, r := range slices.Backward(log) {
		if !r.Locked && !r.SetAside && r.Path == stray.Path && !r.Written.After(stray.Written) {
			return s.Vault.Stat(doc.Scope, doc.Resource, r.Version)
		}
	}
	return doc, err
}
