package vault

import (
	"slices"
	"strconv"
	"testing"

	"harborline/internal/sync/item"
)

func TestManyPlainHeadsAreShownAsByTheFullRulesAndDoNotStayOpen(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		chunks := func(n int) []Chunk { return []Chunk{{Data: []byte(strconv.Itoa(n))}} }
		base := ok(r.owner.Commit(t.Context(), r.root, Write{Path: "story"}, chunks(0)))
		s, versions := ok(r.owner.scope(r.root)), []item.ID{base.Version}
		for n := range 6 * leadingHeads { // Some build on a head, so the heads differ in depth and in rank.
			parent := versions[n*n%len(versions)/(1+n%3*n)]
			versions = append(versions, ok(r.owner.Commit(t.Context(), r.root, Write{Resource: base.Resource, Parents: []item.ID{parent}}, chunks(n))).Version)
			r.settle()
			doc, _ := r.owner.node.Latest.Document(r.root.Space, base.Resource)
			quick := ok(s.show(doc))
			r.owner.recent.lock()
			open := r.owner.recent.heads.Len()
			r.owner.recent.mu.Unlock()
			if open > leadingHeads+1 {
				t.Fatalf("%d of %d heads are open", open, len(doc.Heads))
			}
			doc.Damaged = true // That takes the full rules.
			if full := ok(s.show(doc)); quick.item.ID != full.item.ID || !slices.Equal(quick.edited, full.edited) {
				t.Fatalf("of %d heads it shows %v, and the full rules %v", len(doc.Heads), quick.item.ID, full.item.ID)
			}
		}

		ok(r.owner.RemoveSeen(t.Context(), r.root, base.Resource, []item.ID{base.Version}))
		r.settle()
		if shown := ok(s.view(base.Resource)); !shown.Deleted {
			t.Error("a deletion behind many edits is overlooked")
		}
	})
}
