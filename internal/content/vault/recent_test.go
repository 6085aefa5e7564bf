package vault

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline/internal/sync/item"
)

func TestAChangeToADocumentDoesNotOpenItsOtherHeadsAgain(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		base := r.owner.put(r.root, "story", "text")
		branch := func(n int) Entry {
			return ok(r.owner.Put(t.Context(), r.root, Write{Resource: base.Resource, Parents: []item.ID{base.Version}}, strings.NewReader(strconv.Itoa(n))))
		}
		for n := range 50 {
			branch(n)
		}
		r.settle()
		r.owner.restart()
		s, opened := ok(r.owner.scope(r.root)), map[item.ID]*version{}
		for _, head := range ok(r.owner.Stat(r.root, base.Resource, item.ID{})).Heads {
			opened[head] = ok(s.version(base.Resource, head))
		}
		if branch(50); len(opened) != 50 {
			t.Fatalf("it has %d heads", len(opened))
		}
		for head, before := range opened {
			if ok(s.version(base.Resource, head)) != before {
				t.Fatal("a head was read and decrypted again")
			}
		}
	})
}

func TestAVersionThatWasOpenedAsItWasErasedIsNotShown(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		named := r.owner.put(r.root, "story", "with a name")
		r.owner.put(r.root, "story", "without")
		r.settle()
		ver := ok(ok(r.owner.scope(r.root)).version(named.Resource, named.Version))
		ok(r.owner.EraseVersions(t.Context(), r.root, named.Resource, []item.ID{named.Version}))
		r.settle()
		r.owner.recent.keepHeads([]*version{ver}) // A slow reader ends only now.
		if _, err := r.owner.Stat(r.root, named.Resource, named.Version); !errors.Is(err, ErrNotFound) {
			t.Errorf("the erased version gives %v", err)
		}
	})
}

func TestOnlyTheHeadsStayOpen(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		base := r.owner.put(r.root, "story", "text")
		for n := range 3 * maxVersionsTried {
			ok(r.owner.Put(t.Context(), r.root, Write{Resource: base.Resource, Parents: []item.ID{base.Version}}, strings.NewReader(strconv.Itoa(n))))
			ok(r.owner.Stat(r.root, base.Resource, item.ID{}))
		}
		r.settle()
		r.owner.recent.lock()
		defer r.owner.recent.mu.Unlock()
		if open := r.owner.recent.heads.Len(); open != 3*maxVersionsTried {
			t.Errorf("%d heads are open", open)
		}
	})
}

func TestAVersionLeavesMemoryOnceItIsNoLongerNew(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		held := func(e Entry) bool { it, _ := r.owner.recent.get(e.Version); return it != nil }
		old := r.owner.put(r.root, "old", "text")
		time.Sleep(time.Minute)
		first, second := r.owner.put(r.root, "first", "text"), r.owner.put(r.root, "second", "text")
		if held(old) || !held(first) || !held(second) {
			t.Errorf("in memory: the old one %v, the new ones %v and %v", held(old), held(first), held(second))
		}
	})
}
