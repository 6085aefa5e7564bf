package foldersync_test

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

// files maps names to content.
type files map[string]string

// desk is a device with a synced folder.
type desk struct {
	*testnet.Peer
	t         *testing.T
	dir       string
	intercept *atomic.Pointer[func(foldersync.Op, string) error]
	// stoppedAt is what its folders' grace clock says, while that is stopped.
	stoppedAt *atomic.Pointer[time.Time]
}

// newsroom is a host, and a space "news" that Ann owns.
type newsroom struct {
	t    *testing.T
	host *testnet.Peer
	ann  *desk
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNewsroom(t *testing.T) *newsroom {
	t.Parallel()
	return openNewsroom(t)
}

// openNewsroom is for a test that sees to its own concurrency.
func openNewsroom(t *testing.T) *newsroom {
	n := &newsroom{t: t, host: testnet.Community(t, 1)[0]}
	n.ann = n.device("Ann", false)
	must(n.ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "news"}))
	n.ann.add("news")
	return n
}

func (n *newsroom) device(name string, foldNames bool) *desk {
	d := &desk{t: n.t, dir: filepath.Join(must(filepath.EvalSymlinks(n.t.TempDir())), "folder")}
	d.intercept = new(atomic.Pointer[func(foldersync.Op, string) error])
	d.Peer = testnet.Device(n.t, name, n.host)
	d.Stop()
	// With no listener, a device is offline whenever the host is.
	d.Config.Listen = "off"
	d.Config.Folders = foldersync.Options{FoldNames: foldNames, Intercept: func(op foldersync.Op, name string) error {
		if intercept := d.intercept.Load(); intercept != nil {
			return (*intercept)(op, name)
		}
		return nil
	}}
	d.stoppedAt = new(atomic.Pointer[time.Time])
	d.Config.Folders.GraceClock = func() time.Time { return *cmp.Or(d.stoppedAt.Load(), new(time.Now())) }
	d.Start()
	return d
}

// within has some steps take a given time by the folder's clock, however slow the machine is.
func (d *desk) within(limit time.Duration, steps func()) {
	d.stoppedAt.Store(new(time.Now().Add(limit)))
	defer d.stoppedAt.Store(nil)
	steps()
}

// member returns a device with a level on the space, and no folder yet.
func (n *newsroom) member(name string, level client.Level, foldNames bool) *desk {
	d := n.device(name, foldNames)
	n.ann.Share(d.Peer, "news", level)
	return d
}

func (n *newsroom) writer(name string) *desk { return n.member(name, client.Write, false).add("news") }

// pair returns Ann and Bob, in sync with these files.
func pair(t *testing.T, start files) (n *newsroom, ann, bob *desk) {
	n = newNewsroom(t)
	bob = n.writer("Bob")
	n.ann.save(start)
	bob.awaitEach(start)
	settle(start, n.ann, bob)
	return n, n.ann, bob
}

func (d *desk) add(scope string) *desk {
	d.t.Helper()
	testnet.Eventually(d.t, "the folder to be added", func() error {
		_, err := d.AddFolder(d.t.Context(), d.dir, scope)
		return err
	})
	return d
}

// beside returns the same device with another folder.
func (d *desk) beside(name, scope string) *desk {
	other := *d
	other.dir = filepath.Join(filepath.Dir(d.dir), name)
	return other.add(scope)
}

func (d *desk) onIO(intercept func(foldersync.Op, string) error) {
	if intercept == nil {
		d.intercept.Store(nil)
	} else {
		d.intercept.Store(&intercept)
	}
}

func (d *desk) path(name string) string { return filepath.Join(d.dir, filepath.FromSlash(name)) }

func (d *desk) save(content files) {
	d.t.Helper()
	for name, text := range content {
		check(d.t, os.MkdirAll(filepath.Dir(d.path(name)), 0o755))
		check(d.t, os.WriteFile(d.path(name), []byte(text), 0o644))
	}
}

func (d *desk) remove(name string) {
	d.t.Helper()
	check(d.t, os.RemoveAll(d.path(name)))
}

func (d *desk) rename(from, to string) {
	d.t.Helper()
	check(d.t, os.Rename(d.path(from), d.path(to)))
}

func readTree(dir string) (files, error) {
	found := files{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || name == foldersync.MarkerName {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		found[name] = string(content)
		return err
	})
	return found, err
}

func (d *desk) status() client.Folder {
	folders := must(d.Folders(d.t.Context()))
	return folders[slices.IndexFunc(folders, func(f client.Folder) bool { return f.Dir == d.dir })]
}

func (d *desk) awaitFolder(what string, ok func(client.Folder) bool) {
	d.t.Helper()
	testnet.Eventually(d.t, what, func() error {
		if status := d.status(); !ok(status) {
			return fmt.Errorf("%+v", status)
		}
		return nil
	})
}

func (d *desk) awaitState(state client.FolderState) {
	d.t.Helper()
	d.awaitFolder("the folder to be "+string(state), func(f client.Folder) bool { return f.State == state })
}

func (d *desk) awaitProblem(kind client.ProblemKind, prefix string) {
	d.t.Helper()
	d.awaitFolder(fmt.Sprintf("a problem of kind %s at %q", kind, prefix), func(f client.Folder) bool {
		return slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool { return p.Kind == kind && strings.HasPrefix(p.Path, prefix) })
	})
}

// isAtRest reports whether a folder has nothing more to do, and no file has failed.
func isAtRest(f client.Folder) bool {
	return f.State == client.FolderInSync ||
		f.State == client.FolderIncomplete && !slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool { return p.Kind == client.ProblemError })
}

func (d *desk) awaitUnsaved(n int) {
	d.t.Helper()
	d.awaitFolder("local versions", func(f client.Folder) bool { return isAtRest(f) && f.Unsaved == n })
}

func (d *desk) awaitFiles(want files) {
	d.t.Helper()
	testnet.Eventually(d.t, "the files", func() error {
		if got, err := readTree(d.dir); err != nil {
			return err
		} else if !maps.Equal(got, want) {
			return fmt.Errorf("%s has %.60q, want %.60q: %+v", d.Self.Name, got, want, d.status())
		}
		return nil
	})
}

func (d *desk) awaitFile(name, want string) {
	d.t.Helper()
	testnet.Eventually(d.t, name, func() error {
		if got, err := os.ReadFile(d.path(name)); err != nil || string(got) != want {
			return fmt.Errorf("it has %.60q (%w): %+v", got, err, d.status())
		}
		return nil
	})
}

// awaitEach waits for files. Its patience is for each gain, since they come in no order, and hundreds take a slow machine long.
func (d *desk) awaitEach(want files) {
	d.t.Helper()
	for missing := maps.Clone(want); len(missing) > 0; {
		before := len(missing)
		testnet.Eventually(d.t, "another file", func() error {
			maps.DeleteFunc(missing, func(name, text string) bool {
				got, err := os.ReadFile(d.path(name))
				return err == nil && string(got) == text
			})
			if len(missing) == before {
				return fmt.Errorf("%d are missing: %+v", before, d.status())
			}
			return nil
		})
	}
}

// awaitFileCount waits for n files to be in sync. Its patience is for each gain, since thousands take a slow machine long.
func (d *desk) awaitFileCount(n int) {
	d.t.Helper()
	for most, done := 0, false; !done; {
		d.awaitFolder("its files", func(f client.Folder) bool {
			gained := f.Files > most
			most, done = max(most, f.Files), f.State == client.FolderInSync && f.Files == n
			return done || gained
		})
	}
}

// resources maps the paths of the documents to their IDs.
func (d *desk) resources() map[string]string {
	found := map[string]string{}
	for _, doc := range must(d.List(d.t.Context(), "news", client.ListOptions{})) {
		found[doc.Path] = doc.Resource
	}
	return found
}

// converge waits until the folders are at rest and alike, and ok accepts their files. One that is alone may keep files back.
func converge(ok func(files) bool, desks ...*desk) (agreed files) {
	desks[0].t.Helper()
	testnet.Eventually(desks[0].t, "the folders to agree", func() error {
		for i, d := range desks {
			status := d.status()
			got, err := readTree(d.dir)
			if err != nil {
				return err
			} else if i == 0 {
				agreed = got
			}
			if !isAtRest(status) || status.Unsaved > 0 || !maps.Equal(got, agreed) || !ok(got) || len(desks) > 1 && status.State != client.FolderInSync {
				return describeAll(desks)
			}
		}
		return nil
	})
	return agreed
}

// describeAll tells of every folder, since the one that lacks a file is seldom the one that knows why.
func describeAll(desks []*desk) (all error) {
	for _, d := range desks {
		got, _ := readTree(d.dir)
		all = errors.Join(all, fmt.Errorf("%s has %.60q: %+v", d.Self.Name, got, d.status()))
	}
	return all
}

func settle(want files, desks ...*desk) {
	desks[0].t.Helper()
	converge(func(got files) bool { return maps.Equal(got, want) }, desks...)
}

// having accepts files with exactly these contents, under any names but those of files that are still being written.
func having(texts ...string) func(files) bool {
	slices.Sort(texts)
	return func(got files) bool {
		unfinished := func(name string) bool { return strings.Contains(name, ".harborline-tmp-") }
		return slices.Equal(slices.Sorted(maps.Values(got)), texts) && !slices.ContainsFunc(slices.Collect(maps.Keys(got)), unfinished)
	}
}

func (d *desk) stat(name string) client.Document {
	d.t.Helper()
	doc, err := d.Stat(d.t.Context(), client.Doc{Scope: "news", Path: name})
	check(d.t, err)
	return doc
}

func (d *desk) wantVersions(name string, want int) {
	d.t.Helper()
	if log := must(d.Log(d.t.Context(), client.Doc{Scope: "news", Path: name})); len(log) != want {
		d.t.Errorf("%s has %d versions, want %d: %+v", name, len(log), want, log)
	}
}

// wantDocuments checks all that the scope has ever held, deleted or not.
func (d *desk) wantDocuments(want ...string) {
	d.t.Helper()
	var got []string
	for _, doc := range must(d.List(d.t.Context(), "news", client.ListOptions{Deleted: true})) {
		got = append(got, doc.Path)
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		d.t.Errorf("the documents are %q, want %q", got, want)
	}
}

// apart lets each desk change its files with no word of the others' changes.
func (n *newsroom) apart(edits map[*desk]func(*desk)) {
	n.t.Helper()
	for d := range edits {
		d.Stop()
	}
	n.host.Stop()
	for d, edit := range edits {
		edit(d)
		d.Start()
	}
	for d := range edits {
		d.awaitFolder("it to come to rest", isAtRest)
		d.Stop()
	}
	n.host.Start()
	for d := range edits {
		d.Start()
	}
}

func saving(content files) func(*desk) { return func(d *desk) { d.save(content) } }
