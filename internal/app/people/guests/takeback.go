package guests

import (
	"bytes"
	"io"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// takeBack deletes the copy while a version is held back from it, unless that is shown to have the copy's title and all its text.
// An edit that the guest makes meanwhile wins over the deletion, and is taken in.
func (r *round) takeBack(held vault.Entry, heads []vault.Revision) error {
	next, known := r.shortText(r.original(), held.Version)
	if !slices.ContainsFunc(heads, func(head vault.Revision) bool {
		text, read := r.shortText(vault.Doc{Scope: r.group, Resource: r.copyID()}, head.Version)
		return head.Path != titleOf(held) || !head.Deleted && (!known || !read || !bytes.Contains(next, text))
	}) {
		return nil
	}
	_, err := r.Vault.TidyAwayAs(r.ctx, r.group, r.copyID(), idsOf(heads), titleOf(held))
	return err
}

// leaveNoText deletes the copy while all of the original waits for review.
func (r *round) leaveNoText(heads []vault.Revision) (err error) {
	if slices.ContainsFunc(heads, func(head vault.Revision) bool { return !head.Deleted }) {
		_, err = r.Vault.TidyAway(r.ctx, r.group, r.copyID(), idsOf(heads))
	}
	return err
}

// shortText reports false for a version that is too long to compare, or cannot be read.
func (r *round) shortText(of vault.Doc, version item.ID) ([]byte, bool) {
	content, err := r.Vault.Open(of.Scope, of.Resource, version)
	if err != nil || content.Entry.Size > maxCompared {
		return nil, false
	}
	text, err := io.ReadAll(content)
	return text, err == nil
}
