package vault

import (
	"strconv"
	"strings"
	"testing"

	"harborline/internal/sync/item"
)

func TestADeletionWinsAmongAnyNumberOfConcurrentVersions(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		const edits = 2 * maxVersionsTried
		base := r.owner.put(r.root, "story", "text")
		for n := range edits {
			tip := base
			for _, text := range []string{"a draft", "edit " + strconv.Itoa(n)} { // Longer histories come first among the heads.
				tip = ok(r.owner.Put(t.Context(), r.root, Write{Resource: base.Resource, Parents: []item.ID{tip.Version}}, strings.NewReader(text)))
			}
		}
		ok(r.owner.RemoveSeen(t.Context(), r.root, base.Resource, []item.ID{base.Version}))
		if shown := ok(r.owner.Stat(r.root, base.Resource, item.ID{})); !shown.Deleted || len(shown.LeftBehind) != edits {
			t.Errorf("it is deleted: %t; %d edits wait for review", shown.Deleted, len(shown.LeftBehind))
		}
	})
}
