package vault

import (
	"context"
	"slices"
	"strings"
	"testing"

	"harborline/internal/sync/item"
)

// The index reads a document's heads and then its history, and a version can arrive in between.
func TestAVersionThatArrivesWhileItsDocumentIsIndexedIsListed(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o := r.owner
		begun := o.put(r.root, "story", "begun")
		before, _ := o.node.Latest.Document(r.root.Space, begun.Resource)
		before.Heads, before.SetAside = nil, 1 // So a newcomer has a departed writer's version, until an edit of it comes.

		edit := ok(o.Put(context.Background(), r.root, Write{Resource: begun.Resource, Parents: []item.ID{begun.Version}}, strings.NewReader("edited")))
		r.settle()
		s := ok(o.scope(r.root))
		s.withPaths(func(*pathIndex) {
			s.setSlot(begun.Resource, nil)
			if shown, err := s.show(before); err == nil {
				s.setSlot(begun.Resource, newSlot(shown.version, shown.live()))
			}
		})
		s.mark(begun.Resource, change{version: edit.Version})

		if listed := ok(o.ListUnder(r.root, "")).Entries; !slices.ContainsFunc(listed, func(e Entry) bool { return e.Version == edit.Version }) {
			t.Errorf("the listing is %+v", listed)
		}
	})
}
