package vault

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
)

func TestWriteIsSavedDeliveredAndHiddenFromTheHost(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader := r.hire(authority.Read)
		when := time.Unix(1700000000, 5)
		e := ok(r.owner.Put(t.Context(), r.root, Write{Path: "leaks/ledger.md", Mode: 0o750, Time: when}, strings.NewReader("the minister knew")))
		if state := ok(r.owner.node.Writes.Await(t.Context(), r.root.Space, e.Version, replicate.Saved)); state < replicate.Saved {
			t.Fatal(state)
		}
		ok(r.owner.SetNote(r.root, "name", []byte("Investigations")))
		r.settle()
		reader.restart()
		reader.expect(r.root, "leaks/ledger.md", "the minister knew")
		if got := ok(reader.Stat(r.root, e.Resource, item.ID{})); got.Mode != 0o750 || !got.Time.Equal(when) || got.Size != 17 || got.Author != r.owner.me {
			t.Errorf("got %+v", got)
		}
		if reader.sawReadable(e.Version) != 1 || r.owner.sawReadable(e.Version) != 1 || r.host.sawReadable(e.Version) != 0 {
			t.Error("Readable must fire once on each reader, and never on the host")
		}
		if _, err := r.host.List(r.root); !errors.Is(err, ErrForbidden) {
			t.Errorf("the host's List: %v", err)
		}
		if _, err := reader.Put(t.Context(), r.root, Write{Path: "a"}, strings.NewReader("")); !errors.Is(err, ErrForbidden) {
			t.Errorf("a reader's Put: %v", err)
		}
		for name, data := range r.host.fs.(*crashfs.Mem).Files() {
			for _, secret := range []string{"minister", "ledger", "Investigations"} {
				if bytes.Contains(data, []byte(secret)) {
					t.Errorf("the host's %s contains %q", name, secret)
				}
			}
		}
	})
}

func TestEditOfALongFileSendsLittleEvenUnderANewKey(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader, leaver := r.hire(authority.Read), r.hire(authority.Read)
		data := noise(1, 10<<20)
		first := r.owner.put(r.root, "big", string(data))
		r.settle()
		r.owner.revoke(leaver, r.root)
		r.settle()
		received := func() (total uint64) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, p := range reader.pipes {
				total += p.Received()
			}
			return total
		}
		before := received()
		data = slices.Insert(data, 4<<20, []byte("a new line\n")...)
		second := r.owner.put(r.root, "big", string(data))
		r.settle()
		reader.expect(r.root, "big", string(data))
		if sent := received() - before; sent >= 100_000 || r.owner.epochOf(first) == r.owner.epochOf(second) {
			t.Errorf("sent %d bytes, or kept the old epoch", sent)
		}
		added := 0
		r.check(reader.Chunks(r.root, first.Resource, first.Version, true, func(_ int, chunk []byte) error { added += len(chunk); return nil }))
		if added != 10<<20 {
			t.Errorf("the first version added %d bytes", added)
		}
	})
}

func TestCommitOfFourChunksIsFourBlobs(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader := r.hire(authority.Read)
		for _, in := range []Scope{r.root, r.public} {
			first := ok(r.owner.Commit(t.Context(), in, Write{Path: "a", New: true}, []Chunk{{Data: []byte("a")}, {Data: []byte("b")}}))
			second := ok(r.owner.Commit(t.Context(), in, Write{Parents: []item.ID{first.Version}},
				[]Chunk{{Data: []byte("1")}, {Data: []byte("2")}, {Keep: true, Index: 1}, {Data: []byte("3")}, {Data: []byte("4")}}))
			r.settle()
			reader.expect(in, "a", "12b34")
			var added string
			r.check(reader.Chunks(in, second.Resource, second.Version, true, func(i int, data []byte) error { added += fmt.Sprintf("%d=%s ", i, data); return nil }))
			layout := ok(reader.Layout(in, second.Resource, second.Version))
			if len(second.Blobs) != 4 || added != "0=1 1=2 3=3 4=4 " || len(layout) != 5 || layout[2] != (ChunkInfo{first.Blobs[1], 1}) {
				t.Errorf("%d blobs, added %q, layout %v", len(second.Blobs), added, layout)
			}
		}
	})
}

func TestRenameRemoveAndRestoreKeepOneHistory(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ctx := r.owner, t.Context()
		first := o.put(r.root, "a", "one")
		o.put(r.root, "a", "two")
		o.put(r.root, "taken", "")
		if _, err := o.Move(ctx, r.root, first.Resource, r.root, "taken"); !errors.Is(err, ErrExists) {
			t.Errorf("a move onto another document: %v", err)
		}
		if _, err := o.Move(ctx, r.root, first.Resource, r.root, "../b"); !errors.Is(err, document.ErrBadPath) {
			t.Errorf("a move out of the folder: %v", err)
		}
		if moved := ok(o.Move(ctx, r.root, first.Resource, r.root, "b")); moved.Resource != first.Resource || len(moved.Blobs) > 0 {
			t.Errorf("a rename gave %+v", moved)
		}
		o.expect(r.root, "b", "two")
		ok(o.Remove(ctx, r.root, first.Resource))
		if _, err := o.Remove(ctx, r.root, first.Resource); !errors.Is(err, ErrNotFound) {
			t.Errorf("a second removal: %v", err)
		}
		if paths := o.paths(r.root); !slices.Equal(paths, []string{"taken"}) || !ok(o.LookupAny(r.root, "b")).Deleted {
			t.Errorf("after removal: %v", paths)
		}
		ok(o.Restore(ctx, r.root, first.Resource, first.Version))
		o.expect(r.root, "b", "one")
		var lines []string
		for _, rev := range ok(o.Log(r.root, first.Resource)) {
			lines = append(lines, fmt.Sprint(rev.Path, " ", rev.Size, " ", rev.Deleted))
		}
		if want := []string{"a 3 false", "a 3 false", "b 3 false", "b 0 true", "b 3 false"}; !slices.Equal(lines, want) {
			t.Errorf("log %q", lines)
		}
		ok(o.Remove(ctx, r.root, first.Resource))
		if again := o.put(r.root, "b", "three"); again.Resource == first.Resource {
			t.Error("a new document swallowed the deleted one")
		}
		deleted := ok(o.ListDeleted(r.root))
		if len(deleted) != 1 || ok(o.LookupAny(r.root, deleted[0].Path)).Resource != first.Resource {
			t.Fatalf("the deleted documents are %+v", deleted)
		}
		time.Sleep(time.Second)
		o.expect(r.root, ok(o.Restore(ctx, r.root, first.Resource, first.Version)).Path, "one")
		o.expect(r.root, "b", "three")
	})
}

func TestMoveToAGroupLeavesTheSpaceBehind(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		outsider, group := r.hire(authority.Write), r.owner.group()
		old := r.owner.put(r.root, "a", "text")
		moved := ok(r.owner.Move(t.Context(), r.root, old.Resource, group, "b"))
		r.settle()
		r.owner.expect(group, "b", "text")
		if moved.Resource == old.Resource || len(outsider.paths(r.root)) > 0 || len(ok(r.owner.Log(group, moved.Resource))) != 1 {
			t.Error("the move kept the resource, its history or its old name")
		}
		if _, err := outsider.Open(group, moved.Resource, moved.Version); !errors.Is(err, ErrForbidden) {
			t.Errorf("outside the group: %v", err)
		}
		if _, err := r.owner.Log(r.root, moved.Resource); !errors.Is(err, ErrNotFound) {
			t.Errorf("a resource named under another scope: %v", err)
		}
	})
}

func TestConcurrentWorkIsAllKept(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, other := r.owner, r.hire(authority.Write)
		edited, removed := o.put(r.root, "edited", "base"), o.put(r.root, "removed", "base")
		unchanged := o.put(r.root, "unchanged", "base")
		r.settle()
		other.setOffline(true)
		for m, text := range map[*member]string{o: "mine", other: "theirs"} {
			m.put(r.root, "edited", text)
			m.put(r.root, "new.md", text)
		}
		ok(o.TidyAway(t.Context(), r.root, removed.Resource, o.put(r.root, "removed", "a deeper branch").Heads))
		other.put(r.root, "removed", "still needed")
		ok(o.TidyAway(t.Context(), r.root, unchanged.Resource, unchanged.Heads))
		other.put(r.root, "unchanged", "still needed")
		other.setOffline(false)
		r.settle()

		paths := o.paths(r.root)
		if len(paths) != 5 || !slices.Equal(paths, other.paths(r.root)) || !strings.HasPrefix(paths[1], "new (conflict ") {
			t.Fatalf("one lists %q and the other %q", paths, other.paths(r.root))
		}
		if a, b := ok(o.read(r.root, paths[1])), ok(other.read(r.root, "new.md")); a == b {
			t.Errorf("both names read %q", a)
		}
		o.put(r.root, paths[1], "by its listed name")
		o.expect(r.root, paths[1], "by its listed name")
		o.expect(r.root, "removed", "still needed")
		if e := o.put(r.root, "removed", "kept"); len(e.Heads) != 2 {
			t.Error("the write swallowed the change that came before a concurrent deletion")
		}
		if e := o.put(r.root, "unchanged", "kept"); len(e.Parents) != 2 {
			t.Error("the write did not settle the concurrent deletion")
		}

		o.expect(r.root, "edited", ok(other.read(r.root, "edited")))
		unseen := o.put(r.root, "edited", "on the current one")
		if len(unseen.Heads) != 2 || len(ok(o.Lookup(r.root, "edited")).Heads) != 2 {
			t.Fatal("a write swallowed a head that its caller had not seen")
		}
		ok(o.Put(t.Context(), r.root, Write{Resource: edited.Resource, Parents: unseen.Heads}, strings.NewReader("merged")))
		r.settle()
		if other.expect(r.root, "edited", "merged"); len(ok(other.Lookup(r.root, "edited")).Heads) != 1 {
			t.Error("the merge left a conflict")
		}
	})
}

func TestClashNamesAreValidPaths(t *testing.T) {
	long := strings.Repeat("é", 127)
	for _, clash := range []string{"a", ".bashrc", "d/a.tar.gz", long, strings.Repeat(long+"/", 4) + "a.b"} {
		if name := ConflictName(clash, "01234567"); document.CheckPath(name) != nil || name == clash {
			t.Errorf("%q became %q", clash, name)
		}
	}
}

func TestOwnWritesToOnePathNeverConflict(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		var writers sync.WaitGroup
		for i := range 20 {
			writers.Go(func() { r.owner.put(r.root, "a", fmt.Sprint(i)) })
		}
		writers.Wait()
		e := ok(r.owner.Lookup(r.root, "a"))
		if len(r.owner.paths(r.root)) != 1 || len(e.Heads) != 1 || len(ok(r.owner.Log(r.root, e.Resource))) != 20 || r.owner.count(r.root, item.Epoch) != 1 {
			t.Errorf("%v, %d heads, %d epochs", r.owner.paths(r.root), len(e.Heads), r.owner.count(r.root, item.Epoch))
		}
	})
}

func TestLongWriteDelaysNoOtherAndOutlastsACut(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader, leaver := r.hire(authority.Read), r.hire(authority.Read)
		before := r.owner.put(r.root, "note", "before")
		data := noise(2, 3<<20)
		source, feed := io.Pipe()
		done := make(chan Entry)
		go func() { done <- ok(r.owner.Put(t.Context(), r.root, Write{Path: "video"}, source)) }()
		ok(feed.Write(data))
		r.owner.put(r.root, "note", "meanwhile")
		r.settle()
		if reader.expect(r.root, "note", "meanwhile"); len(reader.paths(r.root)) != 1 {
			t.Error("half a document is listed")
		}
		r.owner.cut(leaver.device.Person(), r.root)
		r.check(feed.Close())
		if r.owner.epochOf(<-done) == r.owner.epochOf(before) {
			t.Error("the write ended under a key that the removed reader has")
		}
		r.settle()
		reader.expect(r.root, "video", string(data))
	})
}

func TestImportIsCompleteAndRepeatable(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader := r.hire(authority.Read)
		if _, err := reader.Lookup(r.root, "dir/0"); !errors.Is(err, ErrNotFound) {
			t.Fatal(err)
		}
		const n = 300
		reported := 0
		files := func(yield func(File, error) bool) {
			for i := range n {
				open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(noise(byte(i), 30*i))), nil }
				if !yield(File{Path: fmt.Sprint("dir/", i), Open: open, Done: func(Entry) { reported++ }}, nil) {
					return
				}
			}
		}
		for range 2 {
			r.check(r.owner.Import(t.Context(), r.root, files))
		}
		r.settle()
		if versions := reader.count(r.root, item.Version); reported != 2*n || versions != n {
			t.Fatalf("%d reports and %d versions", reported, versions)
		}
		for i := range n {
			reader.expect(r.root, fmt.Sprint("dir/", i), string(noise(byte(i), 30*i)))
		}
		err := r.owner.Import(t.Context(), r.root, func(yield func(File, error) bool) {
			yield(File{Path: "gone", Open: func() (io.ReadCloser, error) { return nil, os.ErrPermission }}, nil)
		})
		if !errors.Is(err, os.ErrPermission) || len(r.owner.paths(r.root)) != n {
			t.Errorf("an unreadable file: %v", err)
		}
	})
}

func TestUnreadableVersionHidesNothing(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		vandal := r.hire(authority.Write)
		good := r.owner.put(r.root, "a", "text")
		r.settle()
		parent := ok(vandal.node.Reader.Item(r.root.Space, good.Version))
		vandal.forge(r.root, item.Version, func(b *item.Body) {
			b.Nonce, b.Epoch, b.Parents, b.Sealed = parent.Nonce, parent.Epoch, []item.ID{parent.ID}, noise(3, 200)
		})
		r.settle()
		if r.owner.expect(r.root, "a", "text"); !ok(r.owner.Lookup(r.root, "a")).Damaged {
			t.Error("the bad version is not reported")
		}
		r.owner.put(r.root, "a", "repaired")
		if e := ok(r.owner.Lookup(r.root, "a")); e.Damaged || len(e.Heads) != 1 {
			t.Errorf("after a new write: %+v", e)
		}
	})
}

func TestManifestCannotReachAnotherResource(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		s := ok(r.owner.scope(r.root))
		victim := ok(s.version(item.ResourceID{}, r.owner.put(r.root, "a", "text").Version))
		nonce := [32]byte{1}
		thief := r.owner.forge(r.root, item.Version, func(b *item.Body) {
			b.Nonce, b.Epoch, b.Sealed = nonce, victim.item.Epoch, victim.Seal(ok(s.secret(victim.item.Epoch)), nonce)
		})
		for range 2 { // from memory, then from disk
			if text, err := io.ReadAll(ok(r.owner.Open(r.root, thief.Resource, thief.ID))); err == nil {
				t.Errorf("read %q through another resource", text)
			}
			r.owner.restart()
		}
	})
}

func TestRemovedWriterKeepsUnsavedWorkAndOwnerCanAcceptIt(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		leaver := r.hire(authority.Write)
		r.owner.put(r.root, "draft", "saved")
		r.settle()
		leaver.setOffline(true)
		r.owner.revoke(leaver, r.root)
		r.settle()
		leaver.put(r.root, "draft", "superseded")
		late, only := leaver.put(r.root, "draft", "late"), leaver.put(r.root, "notes/new", "only mine")
		leaver.restart()
		leaver.setOffline(false)
		r.settle()

		exports := leaver.saw(func(e Event) bool { return e.Kind == Exported })
		if len(exports) != 1 || exports[0].Err != nil {
			t.Fatalf("exports: %+v", exports)
		}
		for name, want := range map[string]string{"draft": "late", "notes/new": "only mine"} {
			if got, err := os.ReadFile(filepath.Join(exports[0].Dir, name)); string(got) != want {
				t.Errorf("exported %s is %q, %v", name, got, err)
			}
		}
		if _, err := leaver.List(r.root); !errors.Is(err, ErrForbidden) || find(leaver.loaded(r.root.Space), r.root.ID) != nil {
			t.Errorf("the lost scope is still open: %v", err)
		}

		r.owner.expect(r.root, "draft", "saved")
		if aside := ok(r.owner.LookupAny(r.root, "notes/new")); len(r.owner.paths(r.root)) != 1 || aside.SetAside != 1 {
			t.Fatalf("before accepting: %+v", aside)
		}
		for _, aside := range []Entry{late, only} {
			ok(r.owner.Amend(t.Context(), r.root, Write{Resource: aside.Resource, Parents: []item.ID{aside.Version}}))
		}
		r.owner.expect(r.root, "draft", "late")
		r.owner.expect(r.root, "notes/new", "only mine")
	})
}

func TestNotesAreLatestPerAuthorAndLimited(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader := r.hire(authority.Read)
		ok(r.owner.SetNote(r.root, "name", []byte("old")))
		if id := ok(r.owner.SetNote(r.root, "name", []byte("new"))); id != ok(r.owner.SetNote(r.root, "name", []byte("new"))) {
			t.Error("an unchanged note was written again")
		}
		r.settle()
		ok(reader.SetNote(r.root, "name", []byte("mine")))
		r.settle()
		for _, m := range []*member{reader, r.owner} {
			if notes := ok(m.Notes(r.root, "name")); len(notes) != 2 || string(notes[0].Value) != "mine" || string(notes[1].Value) != "new" {
				t.Errorf("notes %q", notes)
			}
		}
		var err error
		for i := 0; err == nil; i++ {
			if _, err = reader.SetNote(r.root, fmt.Sprint(i), make([]byte, 3000)); i > maxNoteBytes/3000 {
				t.Fatal("one reader's notes have no limit")
			}
		}
		s := ok(reader.scope(r.root))
		key := ok(s.writeKey(nil))
		reader.forge(r.root, item.Note, func(b *item.Body) {
			b.Epoch, b.Sealed = key.id, ok(key.secret.SealNote(reader.me, seal.Note{Topic: "flood", Value: make([]byte, 3000)}))
		})
		r.settle()
		if len(ok(r.owner.Notes(r.root, "flood"))) != 0 || len(ok(r.owner.Notes(r.root, "0"))) != 1 {
			t.Error("a note past its author's limit was kept, or one within it was not")
		}
	})
}

func TestIndexesStayWithinTheirBudget(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		group := r.owner.group()
		r.owner.put(r.root, "a", "root")
		r.owner.put(group, "a", "group")
		r.settle()
		r.owner.expect(r.root, "a", "root")
		r.owner.indexBytes.Add(maxIndexBytes)
		r.owner.expect(group, "a", "group")
		if ok(r.owner.scope(r.root)).paths.slots != nil {
			t.Error("the idle index was kept")
		}
		r.owner.expect(r.root, "a", "root")
	})
}

func TestAnIndexThatIsOverTheBudgetByItselfOutlastsTheUseOfAnother(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		group := r.owner.group()
		r.owner.put(r.root, "a", "root")
		r.settle()
		r.owner.expect(r.root, "a", "root")
		large := &ok(r.owner.scope(r.root)).paths
		large.bytes.Add(maxIndexBytes)
		r.owner.indexBytes.Add(maxIndexBytes)
		r.owner.put(group, "a", "group")
		r.settle()
		if large.bytes.Load() < maxIndexBytes {
			t.Error("it was dropped")
		}
	})
}
