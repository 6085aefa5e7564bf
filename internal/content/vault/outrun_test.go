package vault

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAnEditByAWriterWhoHasTheGrantButNotTheCutIsKeptFromTheNewcomer(t *testing.T) {
	for name, edit := range map[string]func(*member, Entry) Entry{
		"edit": func(m *member, e Entry) Entry { return m.put(e.Scope, "story", "the clerk said more") },
		"rename": func(m *member, e Entry) Entry {
			return ok(m.Rename(m.room.t.Context(), e.Scope, e.Resource, "final"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(_ *testing.T, r *newsroom) {
				o, stale, newcomer := r.owner, r.hire(authority.Write), r.person()
				named := o.put(r.root, "story", "the clerk said")
				o.put(r.root, "other", "one")
				r.settle()
				stale.setOffline(true)
				o.put(r.root, "story", "a source said")
				o.letIn(newcomer, r.withoutHistory(authority.Read))
				r.settle()
				var records []*authority.Record
				r.check(o.node.Graph(r.root.Space, func(g *authority.Graph) {
					for i := range g.Len() {
						records = append(records, g.At(i))
					}
				}))
				r.check(stale.node.AddRecords(records))
				late := edit(stale, named)
				stale.put(r.root, "other", "two")
				stale.setOffline(false)
				r.settle()
				newcomer.cannotOpen(named, late)
				newcomer.expect(r.root, "story", "a source said")
				newcomer.expect(r.root, "other", "two")
			})
		})
	}
}

func TestAnAdminWithoutHistoryIsNotGivenAPublicVersionThatLost(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ann, dan := r.owner, r.hire(authority.Admin), r.person()
		o.put(r.public, "story", "one")
		r.settle()
		ann.setOffline(true)
		lost := ann.put(r.public, "story", "the clerk")
		blobs := ann.blobsOf(lost)
		time.Sleep(time.Second)
		o.put(r.public, "story", "a source")
		ann.setOffline(false)
		r.settle()
		o.letIn(dan, r.withoutHistory(authority.Admin))
		r.settle()
		if dan.expect(r.public, "story", "a source"); dan.storesAny(lost, blobs) {
			t.Error("Dan has the text that lost")
		}
		dan.expectSynced()
		dan.put(r.public, "story", "two sources")
		r.settle()
		ann.expect(r.public, "story", "two sources")
	})
}
