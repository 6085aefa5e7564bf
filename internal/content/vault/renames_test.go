package vault

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// renameApart has a writer rename a document twice while offline, so that the renames have the longest history.
func renameApart(t *testing.T, r *newsroom, doc Entry) (writer *member, renames []Entry) {
	writer = r.hire(authority.Write)
	r.settle()
	writer.setOffline(true)
	for _, path := range []string{"draft", "final"} {
		renames = append(renames, ok(writer.Rename(t.Context(), r.root, doc.Resource, path)))
	}
	return writer, renames
}

func TestARenameOpensNoTextThatHadGoneBeforeAGrant(t *testing.T) {
	for name, c := range map[string]struct {
		takeOut func(*testing.T, *newsroom, Entry)
		left    string
	}{
		"deleted": {func(t *testing.T, r *newsroom, doc Entry) { ok(r.owner.Remove(t.Context(), r.root, doc.Resource)) }, ""},
		"cut":     {func(_ *testing.T, r *newsroom, _ Entry) { r.owner.put(r.root, "story", "a source") }, "a source"},
		"cut and erased": {func(t *testing.T, r *newsroom, doc Entry) {
			r.owner.put(r.root, "story", "a source")
			ok(r.owner.EraseVersions(t.Context(), r.root, doc.Resource, []item.ID{doc.Version}))
		}, "a source"},
		"erased": {func(t *testing.T, r *newsroom, doc Entry) {
			ok(r.owner.EraseVersions(t.Context(), r.root, doc.Resource, []item.ID{doc.Version}))
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				doc, newcomer := r.owner.put(r.root, "story", "the clerk"), r.person()
				writer, renames := renameApart(t, r, doc)
				c.takeOut(t, r, doc)
				r.owner.letIn(newcomer, r.withoutHistory(authority.Read))
				r.settle()
				writer.setOffline(false)
				r.settle()
				r.settle()
				newcomer.cannotOpen(renames...)
				if c.left == "" {
					newcomer.lists()
					return
				}
				for _, d := range []*member{r.owner, writer, newcomer} {
					d.expect(r.root, "story", c.left)
				}
			})
		})
	}
}

func TestADeletionLeavesBehindAnEditAmongRenamesButNoMereRename(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ctx := r.owner, t.Context()
		doc, edited := o.put(r.root, "story", "the clerk"), o.put(r.root, "notes", "one")
		writer, _ := renameApart(t, r, doc)
		writer.put(r.root, "notes", "two")
		ok(writer.Rename(ctx, r.root, edited.Resource, "new notes"))
		ok(o.Remove(ctx, r.root, doc.Resource))
		ok(o.Remove(ctx, r.root, edited.Resource))
		writer.setOffline(false)
		r.settle()
		for _, d := range []*member{o, writer} {
			d.lists()
			if renamed, changed := ok(d.Stat(r.root, doc.Resource, item.ID{})), ok(d.Stat(r.root, edited.Resource, item.ID{})); len(renamed.LeftBehind) != 0 || len(changed.LeftBehind) != 1 {
				t.Errorf("a rename leaves %d behind, and an edit %d", len(renamed.LeftBehind), len(changed.LeftBehind))
			}
		}
	})
}

func TestANewcomerGetsARenameOnceWhatReplacedItsTextIsErased(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		doc := o.put(r.root, "story", "one")
		writer, _ := renameApart(t, r, doc)
		edit := o.put(r.root, "story", "two")
		writer.setOffline(false)
		r.settle()
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		r.settle()
		newcomer.expect(r.root, "story", "two")
		ok(o.EraseVersions(t.Context(), r.root, doc.Resource, []item.ID{edit.Version}))
		r.settle()
		r.settle()
		newcomer.expect(r.root, "final", "one")
	})
}

func TestANewcomerWhoHasOnlyTheLastRenameAgreesThatItIsBelated(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, editor, newcomer := r.owner, r.hire(authority.Write), r.person()
		doc := o.put(r.root, "story", "one")
		r.settle()
		editor.setOffline(true)
		editor.put(r.root, "story", "two")
		ok(o.Rename(t.Context(), r.root, doc.Resource, "draft"))
		ok(o.Rename(t.Context(), r.root, doc.Resource, "final"))
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		r.settle()
		editor.setOffline(false)
		r.settle()
		r.settle()
		o.expect(r.root, "story", "two")
		newcomer.expect(r.root, "story", "two")
	})
}
