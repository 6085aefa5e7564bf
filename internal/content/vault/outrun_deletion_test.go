package vault

import (
	"testing"

	"harborline/internal/authority"
)

func TestARenameByAWriterWhoHasTheGrantButNotTheDeletionIsKeptFromTheNewcomer(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, stale, newcomer := r.owner, r.hire(authority.Write), r.person()
		named := o.put(r.root, "story", "the clerk said")
		o.put(r.root, "other", "one")
		r.settle()
		stale.setOffline(true)
		ok(o.Remove(t.Context(), r.root, named.Resource))
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		r.settle()
		var records []*authority.Record
		r.check(o.node.Graph(r.root.Space, func(g *authority.Graph) {
			for i := range g.Len() {
				records = append(records, g.At(i))
			}
		}))
		r.check(stale.node.AddRecords(records))
		late := ok(stale.Rename(t.Context(), r.root, named.Resource, "final"))
		stale.put(r.root, "other", "two")
		stale.setOffline(false)
		r.settle()
		newcomer.cannotOpen(named, late)
		newcomer.expect(r.root, "other", "two")
	})
}
