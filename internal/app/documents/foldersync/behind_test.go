package foldersync_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

func TestAFileDoesNotGoBackWhileARestoredStoreCatchesUp(t *testing.T) {
	n, ann, bob := pair(t, files{"a": "first"})
	store, backup := filepath.Join(bob.Config.Home, "store"), filepath.Join(t.TempDir(), "store")
	bob.Stop()
	check(t, os.CopyFS(backup, os.DirFS(store)))
	bob.Start()
	ann.save(files{"a": "the second"})
	settle(files{"a": "the second"}, ann, bob)
	bob.Stop()
	ann.Stop()
	n.host.Stop()
	check(t, os.RemoveAll(store))
	check(t, os.Rename(backup, store))

	// The pass that lists the directory has listed the documents already. The second text comes while it waits.
	listing, caughtUp := make(chan struct{}), make(chan struct{})
	began, goOn := sync.OnceFunc(func() { close(listing) }), sync.OnceFunc(func() { close(caughtUp) })
	defer goOn()
	bob.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpList {
			began()
			<-caughtUp
		} else if op == foldersync.OpWrite && name == "a" {
			t.Error("another text was written to the file")
		}
		return nil
	})
	bob.Start()
	<-listing
	n.host.Start()
	bob.AwaitText("news:a", "the second")
	goOn()
	ann.Start()
	ann.save(files{"b": "later"})
	settle(files{"a": "the second", "b": "later"}, ann, bob)
}

func TestRestoringTheIndexOverwritesNoUnsentCut(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": draft, "notes.md": "Notes."})
	index, backup := filepath.Join(ann.Config.Home, foldersync.IndexDir), filepath.Join(t.TempDir(), "index")
	ann.Stop()
	check(t, os.CopyFS(backup, os.DirFS(index)))
	ann.Start()
	ann.save(files{"later.md": denial}) // The backup has no record of this one.
	bob.AwaitText("news:later.md", denial)
	want := files{"story.md": draft + "Ask Robin.\n", "later.md": denial + "Ask Kim.\n", "notes.md": "Notes. More."}
	ann.save(want)
	settle(want, ann, bob)
	ann.Stop()
	want = files{"story.md": draft, "later.md": denial, "notes.md": "Notes. More. Yet more."}
	ann.save(files{"story.md": draft, "later.md": denial})
	bob.Write("news:notes.md", want["notes.md"], client.Saved)
	check(t, os.RemoveAll(index))
	check(t, os.Rename(backup, index))
	ann.Start()
	for _, name := range []string{"story.md", "later.md"} {
		ann.awaitProblem(client.ProblemHeld, name)
		ann.allow(name)
	}
	settle(want, ann, bob)
}
