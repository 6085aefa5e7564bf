package folder_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"harborline/internal/app/folder"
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
	bob.onIO(func(op folder.Op, name string) error {
		if op == folder.OpList {
			began()
			<-caughtUp
		} else if op == folder.OpWrite && name == "a" {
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
