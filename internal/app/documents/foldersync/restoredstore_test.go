package foldersync_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

// The store goes back to before some work, which the host has or lacks. The folder and its index stay as they were.
func TestAFileIsStillSentAfterItsStoreWasRestored(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var all sync.WaitGroup // They mostly wait, so they all run at once.
	for _, work := range []string{"edited", "added", "renamed", "edited twice"} {
		for _, fate := range []string{"saved", "unsent"} {
			for _, next := range []string{"no save", "a save while stopped", "a save while offline", "a save once back"} {
				all.Go(func() {
					t.Run(strings.Join([]string{work, fate, next}, ", "), func(t *testing.T) { saveAroundRestore(t, work, fate == "saved", next) })
				})
			}
		}
	}
	all.Wait()
}

func saveAroundRestore(t *testing.T, work string, saved bool, next string) {
	n := openNewsroom(t)
	ann, bob, want := n.ann, n.writer("Bob"), files{"a.md": "It rained.\n"}
	ann.save(want)
	settle(want, ann, bob)
	store, backup := filepath.Join(bob.Config.Home, "store"), filepath.Join(t.TempDir(), "store")
	bob.Stop()
	check(t, os.CopyFS(backup, os.DirFS(store)))
	if !saved {
		ann.Stop()
		n.host.Stop()
	}
	bob.Start()
	name := map[string]string{"edited": "a.md", "edited twice": "a.md", "added": "b.md", "renamed": "c.md"}[work]
	add := func(line string) {
		want[name] += line
		bob.save(files{name: want[name]})
	}
	switch work {
	case "renamed":
		want = files{name: want["a.md"]}
		bob.rename("a.md", name)
	case "edited twice":
		add("Gulls slept.\n")
		bob.AwaitText("news:"+name, want[name])
		fallthrough
	default:
		add("Ships waited.\n")
	}
	bob.AwaitText("news:"+name, want[name])
	if saved {
		settle(want, ann, bob)
		ann.Stop()
		n.host.Stop()
	} else {
		bob.awaitUnsaved(1)
	}
	bob.Stop()
	check(t, os.RemoveAll(store))
	check(t, os.Rename(backup, store))

	if next == "a save while stopped" {
		add("Nobody came.\n")
	}
	if bob.Start(); next == "a save while offline" {
		bob.awaitFolder("its first pass", func(f client.Folder) bool { return f.Files > 0 })
		add("Nobody came.\n")
	}
	n.host.Start()
	if ann.Start(); next == "a save once back" {
		settle(want, ann, bob)
		add("Nobody came.\n")
	}
	settle(want, ann, bob)
}
