package settle

import (
	"context"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Unrevive takes an erased text out of view again, if a rename that the eraser had not seen has made it current.
// The document keeps its new name, with the text that was current after the erasure. With none, it is deleted.
func (s Settler) Unrevive(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	head, erased, revived := s.revived(in, resource)
	if !revived {
		return nil
	}
	var err error
	if _, before := s.Node.Eraser.Fate(in.Space, in.ID, resource, erased); before == (item.ID{}) {
		_, err = s.Vault.RemoveSeen(ctx, in, resource, []item.ID{head.Version})
	} else if kept, failed := s.joiner(ctx, in, resource).load(before); failed != nil {
		err = failed
	} else {
		kept.Path = head.Path
		_, err = s.joiner(ctx, in, resource).write(kept, []item.ID{head.Version}, document.Joined)
	}
	return err
}

// revived returns a document's only head and an erased version, if nothing but unseen renames lead from that to the head.
func (s Settler) revived(in vault.Scope, resource item.ResourceID) (head vault.Entry, erased item.ID, is bool) {
	if !s.Node.Eraser.Any(in.Space, in.ID) {
		return head, erased, false
	}
	head, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || len(head.Heads) != 1 {
		return head, erased, false
	}
	for v := head; err == nil && v.Action == document.Renamed && len(v.Parents) == 1; v, err = s.Vault.Stat(in, resource, v.Parents[0]) {
		if s.Node.Eraser.Unspared(in.Space, in.ID, resource, v.Version) {
			return head, v.Parents[0], true
		}
	}
	return head, erased, false
}
