package moves

import (
	"context"
	"errors"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// DropOvertaken is for the moves that had ended when an erasure came which had not seen them.
// Their copies fare as those of open moves do, and so does a moved text that this device has restored.
func (s Service) DropOvertaken(ctx context.Context, c *catalog.Catalog, space authority.SpaceID) (failed error) {
	node, v, erased := s.Settler.Node, s.Settler.Vault, map[item.ResourceID]bool{}
	for _, id := range c.ReadableScopes(space) {
		in := vault.Scope{Space: space, ID: id}
		restored := leftovers.RestoredUnseen(v, in, s.Settler.Device)
		if len(restored) == 0 && !node.Eraser.Any(space, id) {
			continue
		} else if node.Freshness(space, id).State.InProgress() {
			return trails.ErrTooEarly
		}
		for resource := range node.Eraser.ErasedIn(space, id) {
			failed = errors.Join(failed, s.dropCrossed(ctx, vault.Doc{Scope: in, Resource: resource}))
		}
		for _, resource := range leftovers.ErasedUnmoved(v, in, s.Settler.Device) {
			if _, done := s.Open.searched.Load(resource); !done {
				erased[resource] = true
			}
		}
		for _, resource := range restored {
			noted, err := leftovers.Is(v, vault.Doc{Scope: in, Resource: resource}, leftovers.History, leftovers.Text)
			if failed = errors.Join(failed, err); noted || node.Eraser.WasErased(space, id, resource) {
				failed = errors.Join(failed, s.dropCopiesOf(ctx, map[item.ResourceID]bool{resource: true}, in))
			}
		}
	}
	if len(erased) == 0 {
		return failed
	}
	for _, to := range node.Spaces() {
		for _, id := range c.ReadableScopes(to) {
			failed = errors.Join(failed, s.dropCopiesOf(ctx, erased, vault.Scope{Space: to, ID: id}))
		}
	}
	if failed == nil {
		for resource := range erased {
			s.Open.searched.Store(resource, true)
		}
	}
	return failed
}

// dropCrossed is for a document that has lost only some versions, so that the ends of its moves show what they took along.
func (s Service) dropCrossed(ctx context.Context, original vault.Doc) error {
	v := s.Settler.Vault
	ends, failed := v.CrossedEnds(original)
	for _, id := range ends {
		end, _ := v.Stat(original.Scope, original.Resource, id) // It has just been read.
		m, found := s.endedBy(end)
		if !found || leftovers.MayBe(v, m.To, leftovers.Copy) {
			continue
		}
		first, _ := v.Stat(m.To.Scope, m.To.Resource, m.Copy)                          // zero has no origin
		if origin, err := v.Origin(first); err == nil && origin == original.Resource { // Any writer can name any document as the copy.
			failed = errors.Join(failed, s.CallOff(ctx, m))
		}
	}
	return failed
}

// keepMovedEdit comes before the deletion of a copy whose text is an edit of the erased version. That edit waits for review at the new place.
// If the eraser has put a text in that version's place, the edit becomes its conflict copy instead, when it follows the move.
func (s Service) keepMovedEdit(ctx context.Context, m Move) error {
	v := s.Settler.Vault
	end, err := v.Stat(m.From.Scope, m.From.Resource, item.ID{})
	if err != nil || end.Successor != m.To.Resource || len(end.LeftBehind) > 0 || len(s.Settler.Node.Reader.History(m.To.Scope.Space, m.To.Resource)) > 1 {
		return err
	}
	if _, err := v.Stat(m.From.Scope, m.From.Resource, v.TextOf(m.From, end.Version)); err != nil { // It may be the erased text itself.
		return err
	}
	copied, err := v.Stat(m.To.Scope, m.To.Resource, m.Copy)
	if err == nil {
		_, err = s.Settler.KeepForReview(ctx, copied, copied.Scope, copied.Path)
	}
	return err
}

func (s Service) dropCopiesOf(ctx context.Context, originals map[item.ResourceID]bool, in vault.Scope) (failed error) {
	v := s.Settler.Vault
	for _, doc := range s.Settler.Node.Reader.Documents(in.Space, in.ID) {
		first, own := s.begunHere(vault.Entry{Scope: in, Resource: doc.Resource})
		to := vault.Doc{Scope: in, Resource: doc.Resource}
		if origin, err := v.Origin(first); own && err == nil && originals[origin] && !leftovers.MayBe(v, to, leftovers.Copy) {
			failed = errors.Join(failed, s.dropCopies(ctx, Move{To: to, Copy: first.Version}))
		}
	}
	return failed
}
