package foldersync_test

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

// backup is a copy of a folder, with its marker.
type backup struct {
	files files
	times map[string]time.Time
}

func (d *desk) backUp() backup {
	b := backup{files{}, map[string]time.Time{}}
	check(d.t, fs.WalkDir(os.DirFS(d.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			b.files[name], b.times[name] = string(must(os.ReadFile(d.path(name)))), must(entry.Info()).ModTime()
		}
		return err
	}))
	return b
}

// putBack writes files over those that are there, so that none gets a new inode.
func (b backup) putBack(d *desk, keepTimes bool, names ...string) {
	for _, name := range names {
		if d.save(files{name: b.files[name]}); keepTimes {
			check(d.t, os.Chtimes(d.path(name), time.Time{}, b.times[name]))
		}
	}
}

func TestABackupCopiedOverAFolderUndoesNothing(t *testing.T) {
	work := []string{"edited", "also edited", "deleted", "dir/renamed", "same", "also same"}
	for how, restore := range map[string]func(backup, *desk){
		"with the marker first": func(b backup, d *desk) {
			b.putBack(d, true, foldersync.MarkerName)
			d.remove("added")
			time.Sleep(1200 * time.Millisecond) // a slow drive
			b.putBack(d, true, work...)
		},
		"with new times and the marker last": func(b backup, d *desk) {
			d.within(0, func() {
				d.remove("added")
				d.remove("new name")
				b.putBack(d, false, "edited", "also edited", "same", "also same", "deleted", "dir/renamed", foldersync.MarkerName)
			})
		},
		"without the marker": func(b backup, d *desk) {
			d.within(0, func() {
				d.remove("added")
				b.putBack(d, true, work...)
			})
		},
		"with new times and without the marker": func(b backup, d *desk) { b.putBack(d, false, work...) },
	} {
		for when, running := range map[string]bool{"running": true, "stopped": false} {
			t.Run(how+"/"+when, func(t *testing.T) {
				start := files{"edited": "1", "also edited": "2", "deleted": "3", "dir/renamed": "4", "same": "5", "also same": "6"}
				_, ann, bob := pair(t, start)
				old := bob.backUp()
				ann.save(files{"edited": "one", "also edited": "two", "added": "7"})
				ann.remove("deleted")
				ann.rename("dir/renamed", "new name")
				want := files{"edited": "one", "also edited": "two", "added": "7", "new name": "4", "same": "5", "also same": "6"}
				settle(want, ann, bob)

				if !running {
					bob.Stop()
				}
				if restore(old, bob); !running {
					bob.Start()
				}
				if strings.Contains(how, "without the marker") {
					asked := holds{"edited": client.HoldUndoing, "also edited": client.HoldUndoing, "deleted": client.HoldUndoing, "dir/renamed": client.HoldUndoing}
					if how == "without the marker" {
						asked["added"] = client.HoldDeletion
					}
					bob.awaitHolds(asked)
					bob.discard(".")
				} else {
					bob.awaitProblem(client.ProblemRestored, "edited")
				}
				settle(want, bob, ann)
				ann.wantVersions("edited", 2)
				ann.wantVersions("added", 1)
				ann.wantDocuments(append(slices.Collect(maps.Keys(want)), "deleted")...)

				// Work goes on.
				bob.remove("added")
				bob.save(files{"same": "five"})
				delete(want, "added")
				want["same"] = "five"
				settle(want, ann, bob)
			})
		}
	}
}

func TestASmallBackupWithNewTimesBringsBackNoName(t *testing.T) {
	for how, leave := range map[string]func(*desk) files{
		"deleted": func(d *desk) files { d.remove("gone"); return files{"same": "1"} },
		"renamed": func(d *desk) files { d.rename("gone", "new name"); return files{"same": "1", "new name": "2"} },
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"same": "1", "gone": "2"})
			old, want := bob.backUp(), leave(ann)
			settle(want, ann, bob)
			bob.Stop()
			old.putBack(bob, false, "same", "gone")
			bob.Start()
			bob.awaitHolds(holds{"gone": client.HoldUndoing})
			bob.discard("gone")
			settle(want, bob, ann)
		})
	}
}

func TestABackupThatOnlyLacksFilesDeletesNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1"})
	old := bob.backUp()
	ann.save(files{"b": "2"})
	settle(files{"a": "1", "b": "2"}, ann, bob)
	bob.Stop()
	bob.remove("b")
	old.putBack(bob, true, foldersync.MarkerName)
	bob.Start()
	settle(files{"a": "1", "b": "2"}, bob, ann)
	ann.wantVersions("b", 1)
}

func TestAnEditOfARestoredFileUndoesNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"behind": "1", "level": "2"})
	old := bob.backUp()
	ann.save(files{"behind": "Ann's"})
	settle(files{"behind": "Ann's", "level": "2"}, ann, bob)
	bob.Stop()
	old.putBack(bob, true, foldersync.MarkerName)
	bob.save(files{"behind": "1, edited", "level": "2, edited"})
	bob.Start()
	if got := converge(having("Ann's", "1, edited", "2, edited"), bob, ann); got["behind"] != "Ann's" || got["level"] != "2, edited" {
		t.Errorf("got %q", got)
	}
}

func TestOneOldCopyDoesNotUndoAColleaguesAddition(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "first"})
	old := bob.backUp()
	want := files{"a": "first, and Ann's"}
	ann.save(want)
	settle(want, ann, bob)
	old.putBack(bob, true, "a")
	bob.awaitHolds(holds{"a": client.HoldUndoing})
	bob.awaitFiles(files{"a": "first"})
	settle(want, ann)
}

func TestUndoingAColleaguesEditByHandIsAnEditOnceItIsAllowed(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "The mayor resigned."})
	ann.save(files{"a": "The corrupt mayor resigned."})
	settle(files{"a": "The corrupt mayor resigned."}, ann, bob)
	bob.save(files{"a": "The mayor resigned."})
	bob.awaitHolds(holds{"a": client.HoldUndoing})
	bob.allow("a")
	settle(files{"a": "The mayor resigned."}, ann, bob)
}
