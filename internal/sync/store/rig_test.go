package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

const testSegment = 4 << 10

type entry struct{ meta, body []byte }

// newEntry returns an entry whose meta and body both repeat a tag of its own.
func newEntry(serial, size int) entry {
	tag := fmt.Appendf(nil, "<%07d>", serial)
	// The body is cut at the front: the start of a tag and the next entry's salt can spell another tag.
	body := bytes.Repeat(tag, size/len(tag)+1)
	return entry{meta: tag, body: body[len(body)-size:]}
}

// rig is a store on a crashable disk, with a model of what it should hold.
type rig struct {
	*store.Store
	t       testing.TB
	disk    *crashfs.Mem
	fs      store.FS
	segment int64
	held    map[store.Ref]entry
	erased  []entry
	serial  int
}

func newRig(t testing.TB, seed uint64) *rig {
	disk := crashfs.New(seed)
	r := &rig{t: t, disk: disk, fs: disk, segment: testSegment, held: map[store.Ref]entry{}}
	r.open()
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) open() {
	r.t.Helper()
	r.must(r.tryOpen())
}

func (r *rig) tryOpen() (err error) {
	if r.Store, err = store.Open(r.fs, "s"); err == nil {
		r.SetSegmentSize(r.segment)
	}
	return err
}

func (r *rig) reopen() {
	r.t.Helper()
	r.must(r.Close())
	r.open()
}

func (r *rig) crash() {
	r.t.Helper()
	r.disk.Crash()
	r.open()
}

func (r *rig) tryAdd(size int) error {
	r.serial++
	e := newEntry(r.serial, size)
	ref, err := r.Append(e.meta, e.body[:size/2], e.body[size/2:])
	if err == nil {
		r.held[ref] = e
	}
	return err
}

func (r *rig) add(n, size int) {
	r.t.Helper()
	for range n {
		r.must(r.tryAdd(size))
	}
}

func (r *rig) sync() {
	r.t.Helper()
	durable, err := r.Sync()
	if r.must(err); durable != r.Last() {
		r.t.Fatalf("Sync covered %d of %d", durable, r.Last())
	}
}

func (r *rig) erase(refs ...store.Ref) {
	r.t.Helper()
	r.must(r.Erase(refs))
	r.forget(refs)
}

func (r *rig) forget(refs []store.Ref) {
	for _, ref := range refs {
		if e, ok := r.held[ref]; ok {
			r.erased = append(r.erased, e)
			delete(r.held, ref)
		}
	}
}

func (r *rig) refs() []store.Ref { return slices.Sorted(maps.Keys(r.held)) }

// check compares a store with the model, and looks for erased bytes on the disk.
func (r *rig) check() {
	r.t.Helper()
	var size int64
	for ref := range r.Last() + 2 {
		body, err := r.Read(ref)
		want, held := r.held[ref]
		if held && (err != nil || !bytes.Equal(body, want.body)) || !held && !errors.Is(err, store.ErrNotFound) {
			r.t.Fatalf("entry %d (held: %v): read %d bytes, %v", ref, held, len(body), err)
		}
		if held {
			size += int64(32 + len(want.meta) + len(want.body))
		}
	}
	if r.Size() != size {
		r.t.Fatalf("Size is %d, want %d", r.Size(), size)
	}
	for name, content := range r.disk.Files() {
		for _, e := range r.erased {
			if bytes.Contains(content, e.meta) {
				r.t.Fatalf("%s still holds erased entry %s", name, e.meta)
			}
		}
	}
}

// checkOpened also checks the replay of a store that was just opened.
func (r *rig) checkOpened() {
	r.t.Helper()
	var replayed []store.Ref
	r.must(r.Replay(func(ref store.Ref, meta []byte) error {
		if replayed = append(replayed, ref); !bytes.Equal(meta, r.held[ref].meta) {
			return fmt.Errorf("entry %d has meta %q, want %q", ref, meta, r.held[ref].meta)
		}
		return nil
	}))
	if !slices.Equal(replayed, r.refs()) {
		r.t.Fatalf("replayed %v, want %v", replayed, r.refs())
	}
	r.check()
}

func (r *rig) files(ext string) []string {
	names := slices.Sorted(maps.Keys(r.disk.Files()))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ext) })
}

// place returns where an entry's header starts.
func (r *rig) place(ref store.Ref) (name string, off int) {
	r.t.Helper()
	for _, name := range r.files(".log") {
		if at := bytes.Index(r.disk.Files()[name], r.held[ref].meta); at >= 0 {
			return name, at - 32
		}
	}
	r.t.Fatalf("entry %d is in no file", ref)
	return "", 0
}

// edit changes a file behind the store's back.
func (r *rig) edit(name string, change func(store.File) error) {
	r.t.Helper()
	f, err := r.disk.Create(name)
	r.must(err)
	r.must(errors.Join(change(f), f.Sync(), f.Close()))
}

func (r *rig) overwrite(name string, off int64, p []byte) {
	r.t.Helper()
	r.edit(name, func(f store.File) error {
		_, err := f.WriteAt(p, off)
		return err
	})
}

func span(first, last store.Ref) []store.Ref {
	var refs []store.Ref
	for ref := first; ref <= last; ref++ {
		refs = append(refs, ref)
	}
	return refs
}

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// killOpenAfter starts to open the store, and kills the process just after its first operation of a kind.
func (r *rig) killOpenAfter(t *testing.T, last crashfs.Op) {
	t.Helper()
	done := false
	r.disk.SetFault(func(op crashfs.Op, _ string) error {
		if done {
			return crashfs.ErrCrashed
		}
		done = op == last
		return nil
	})
	wantError(t, r.tryOpen(), crashfs.ErrCrashed)
	r.disk.SetFault(nil)
	r.disk.Kill()
}
