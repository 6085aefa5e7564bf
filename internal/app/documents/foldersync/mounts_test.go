package foldersync_test

import (
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"

	"harborline/client"
)

func TestAMissingMountDeletesNothing(t *testing.T) {
	for how, leavesDirectory := range map[string]bool{"bare": true, "gone": false} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story": "1"})
			var mounted atomic.Bool
			mounted.Store(true)
			ann.Stop()
			ann.Config.Folders.IsMount = func(name string) bool { return name == "photos" && mounted.Load() }
			ann.save(files{"photos/a": "2", "photos/old/b": "3"})
			ann.Start()
			settle(files{"story": "1", "photos/a": "2", "photos/old/b": "3"}, ann, bob)

			ann.Stop()
			away := filepath.Join(filepath.Dir(ann.dir), "away")
			check(t, os.Rename(ann.path("photos"), away))
			if mounted.Store(false); leavesDirectory {
				check(t, os.Mkdir(ann.path("photos"), 0o755))
			}
			ann.remove("story") // once this deletion has come, a false one would have
			ann.Start()
			bob.save(files{"photos/c": "4"})
			want := files{"photos/a": "2", "photos/old/b": "3", "photos/c": "4"}
			settle(want, bob)
			ann.awaitProblem(client.ProblemError, "photos/c")
			ann.awaitFiles(files{})

			ann.Stop()
			ann.remove("photos")
			check(t, os.Rename(away, ann.path("photos")))
			mounted.Store(true)
			ann.Start()
			settle(want, ann, bob)
			bob.wantVersions("photos/a", 1)
		})
	}
}

// Renaming a directory leaves the one in it as it was, just as a mount leaves its mount point.
func TestAMountThatWasNeverSeenDeletesNothing(t *testing.T) {
	n := newNewsroom(t)
	ann, bob, beside := n.ann, n.writer("Bob"), filepath.Dir(n.ann.dir)
	check(t, os.MkdirAll(filepath.Join(beside, "bare", "photos"), 0o755))
	want := files{"media/photos/a": "1", "media/photos/old/b": "2", "emptied/c": "3", "remade/d": "4"}
	ann.save(want)
	settle(want, ann, bob)

	ann.Stop()
	check(t, os.Rename(ann.path("media"), filepath.Join(beside, "mounted")))
	check(t, os.Rename(filepath.Join(beside, "bare"), ann.path("media")))
	ann.remove("emptied/c")
	ann.remove("remade")
	check(t, os.Mkdir(ann.path("remade"), 0o755))
	ann.Start()
	settle(files{"media/photos/a": "1", "media/photos/old/b": "2"}, ann, bob)
	bob.wantVersions("media/photos/a", 1)
}

func TestADirectoryThatIsGoneAtAnUpgradeIsNotDeletedUnasked(t *testing.T) {
	_, ann, bob := pair(t, files{"mounted/a": "1", "removed/b": "2", "c": "3"})
	ann.Stop()
	settings := filepath.Join(ann.Config.Home, "folders.json")
	unsummed := regexp.MustCompile(`\ncrc32 .*`).ReplaceAll(must(os.ReadFile(settings)), nil)
	check(t, os.WriteFile(settings, regexp.MustCompile(`("knows_mounts":\s*)true`).ReplaceAll(unsummed, []byte("${1}false")), 0o600))
	for _, name := range []string{"mounted", "removed", "c"} {
		ann.remove(name)
	}
	ann.Start()
	settle(files{"mounted/a": "1", "removed/b": "2"}, bob)
	ann.restart()
	ann.awaitHolds(holds{"mounted/a": client.HoldDeletion, "removed/b": client.HoldDeletion})
	ann.allow("removed")
	ann.discard("mounted")
	settle(files{"mounted/a": "1"}, ann, bob)
}
