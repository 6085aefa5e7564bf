package settle

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// takeDeleted gives edits that have won over some deletions the changes that came before those, so that what was cut stays out.
// The deleted text never wins a conflict, and becomes no copy. If a reader has come since, it counts only if it adds no words.
func (j *joiner) takeDeleted(joined *draft, edits []item.ID, deletions []*draft, depth int) error {
	for _, deletion := range deletions {
		for _, id := range deletion.Parents[:min(len(deletion.Parents), MaxHeads)] {
			deleted, err := j.load(id)
			if err != nil || deleted.Deleted || j.history.Includes(edits, []item.ID{id}) {
				continue
			}
			base, err := j.base(edits, id, depth)
			if err != nil {
				return err
			}
			if j.hasNewReaders(deletion.Version) && !j.onlyCuts(base, deleted) {
				continue
			}
			if _, err := j.takeContent(joined, base, deleted, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasNewReaders reports whether a device reads the scope that did not when a version was written. In doubt one does.
func (j *joiner) hasNewReaders(version item.ID) bool {
	has := true
	if it, err := j.Node.Latest.Item(j.scope.Space, version); err == nil {
		_ = j.Node.Graph(j.scope.Space, func(g *authority.Graph) {
			has = slices.ContainsFunc(g.Readers(j.scope.ID), func(reader identity.Chain) bool {
				return !g.HadLevel(reader.Device(), j.scope.ID, authority.Read, it.Heads)
			})
		})
	}
	return has
}

// onlyCuts reports whether a text has no words that its base lacks.
func (j *joiner) onlyCuts(base, later *draft) bool {
	before, errBefore := j.text(base)
	after, errAfter := j.text(later)
	return errBefore == nil && errAfter == nil &&
		!slices.ContainsFunc(confined.Diff(j.ctx, string(before), string(after)), func(e merge.Edit) bool { return e.Text != "" })
}
