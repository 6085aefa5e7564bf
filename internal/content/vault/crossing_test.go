package vault

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

func TestAnEditOfAnOldVersionIsNotSealedToThoseWhoCameSince(t *testing.T) {
	for _, removal := range []bool{false, true} {
		t.Run(fmt.Sprint("a removal since: ", removal), func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, writer, leaver, narrow := r.owner, r.hire(authority.Write), r.hire(authority.Read), r.person()
				edit := o.put(r.root, "story", "the clerk")
				o.put(r.root, "story", "an official")
				o.letIn(narrow, r.withoutHistory(authority.Read))
				r.settle()
				known := leaver.node.Reader.Items(r.root.Space, r.root.ID, item.Epoch)
				if removal {
					o.revoke(leaver, r.root)
					r.settle()
				}
				for range 2 {
					edit = ok(writer.Put(t.Context(), r.root, Write{Resource: edit.Resource, Parents: []item.ID{edit.Version}}, strings.NewReader("the clerk said")))
					r.settle()
					o.canOpen(edit)
					narrow.cannotOpen(edit)
					narrow.expect(r.root, "story", "an official")
					narrow.lists("story")
					if removal && slices.Contains(known, o.epochOf(edit)) {
						t.Error("it is under a key from before the removal")
					}
				}
			})
		})
	}
}

// The writer is in touch when he edits, and his history is the longer. It is the cut that was made offline.
func TestANewcomerKeepsTheCutBesideAnEditThatMissedIt(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, narrow := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "the clerk")
		r.settle()
		o.setOffline(true)
		r.settle()
		o.put(r.root, "story", "an official")
		o.letIn(narrow, r.withoutHistory(authority.Read))
		writer.put(r.root, "story", "the clerk said")
		edit := writer.put(r.root, "story", "the clerk said so")
		r.settle()
		o.setOffline(false)
		r.settle()
		r.settle()
		narrow.cannotOpen(edit)
		narrow.expect(r.root, "story", "an official")
	})
}
