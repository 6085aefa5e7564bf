package vault

import (
	"strings"
	"testing"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// unmarkedChildOf repeats a version as release 0.5.0 would have written it.
func (m *member) unmarkedChildOf(parent Entry) item.ID {
	s := ok(m.scope(parent.Scope))
	ver := ok(s.version(parent.Resource, parent.Version))
	manifest := document.Manifest{Meta: ver.Meta, Content: ver.Emptied()}
	manifest.Marks = 0
	return m.forge(parent.Scope, item.Version, func(body *item.Body) {
		key := ok(s.writeKey(body.Heads))
		body.Nonce, body.Parents = ver.item.Nonce, []item.ID{parent.Version}
		body.Epoch, body.Sealed = key.id, manifest.Seal(key.secret, body.Nonce)
	}).ID
}

func TestAnUnmarkedVersionIsAWholeFileOnlyBesideOne(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o := r.owner
		base := o.put(r.root, "story", "one")
		onBase := Write{Resource: base.Resource, Parents: []item.ID{base.Version}}
		isFile := func(id item.ID) bool { return ok(o.Stat(r.root, base.Resource, id)).Marks.Has(document.Mergeable) }

		old := o.unmarkedChildOf(base)
		commit := ok(o.Commit(t.Context(), r.root, onBase, []Chunk{{Data: []byte("two")}})).Version
		if isFile(old) {
			t.Error("beside a commit, it is taken for a file")
		}
		ok(o.Put(t.Context(), r.root, onBase, strings.NewReader("three")))
		o.restart()
		if !isFile(old) || isFile(commit) {
			t.Errorf("beside a put, the unmarked version is a file: %v, and the commit is: %v", isFile(old), isFile(commit))
		}
	})
}
