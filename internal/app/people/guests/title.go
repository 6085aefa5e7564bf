package guests

import (
	"path"
	"slices"

	"harborline/internal/content/vault"
)

// titleOf returns what a document's copy is called. The names of its folders are the team's business.
func titleOf(original vault.Entry) string { return path.Base(original.Path) }

// hasErasedTitle reports whether a version of the copy has a title that an erasure may have taken from the original's history.
func (r *round) hasErasedTitle(v vault.Revision) bool {
	return !v.Locked && !r.unsure() && r.Node.Eraser.CountFor(r.team.Space, r.team.ID, r.Resource) > 0 &&
		!slices.ContainsFunc(r.heads(), func(head vault.Revision) bool { return head.Path == v.Path }) &&
		!slices.ContainsFunc(r.ours, func(ours vault.Revision) bool { return path.Base(ours.Path) == v.Path })
}
