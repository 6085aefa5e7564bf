package settle

import (
	"context"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Unrevive takes an erased text out of view again, if a rename that the eraser had not seen has made it current.
// The document keeps its new name, with the text that was current after the erasure. With none, it is deleted.
func (s Settler) Unrevive(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	head, first, revived := s.revived(in, resource)
	if !revived {
		return nil
	}
	j := s.joiner(ctx, in, resource)
	rename, _ := j.history.Find(first) // Its parents are the nearest that are left.
	if len(rename.Parents) == 0 {
		_, err := s.Vault.RemoveSeen(ctx, in, resource, []item.ID{head.Version})
		return err
	}
	kept, losers, err := j.join(rename.Parents[:min(len(rename.Parents), MaxHeads)], 0)
	if err != nil {
		return err
	}
	kept.Path = head.Path
	return j.conclude(kept, losers, []item.ID{head.Version})
}

// revived returns a document's only head and the first of some unseen renames, if nothing else leads from an erased version to the head.
func (s Settler) revived(in vault.Scope, resource item.ResourceID) (head vault.Entry, first item.ID, is bool) {
	if !s.Node.Eraser.Any(in.Space, in.ID) {
		return head, first, false
	}
	head, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || len(head.Heads) != 1 {
		return head, first, false
	}
	for v := head; err == nil && s.Vault.IsRename(v); v, err = s.Vault.Stat(in, resource, v.Parents[0]) {
		if s.Node.Eraser.Unspared(in.Space, in.ID, resource, v.Version) {
			return head, v.Version, true
		}
	}
	return head, first, false
}
