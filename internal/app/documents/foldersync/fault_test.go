package foldersync_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

func TestAnUnmountedDrivePausesSyncing(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1", "dir/b": "2"})
	away := bob.dir + " away"
	check(t, os.Rename(bob.dir, away))
	bob.awaitState(client.FolderPaused)
	check(t, os.Mkdir(bob.dir, 0o755)) // the bare mount point
	bob.Stop()
	bob.Start()
	ann.save(files{"c": "3"})
	bob.AwaitText("news:c", "3")
	bob.awaitFolder("the reason", func(f client.Folder) bool { return strings.Contains(f.Reason, "not mounted") })
	bob.AwaitStatus("to mention the folder", func(s client.Status) bool { return len(s.Problems) == 1 })
	bob.awaitFiles(files{})

	check(t, os.Remove(bob.dir))
	check(t, os.Rename(away, bob.dir))
	bob.save(files{"dir/b": "two"})
	settle(files{"a": "1", "dir/b": "two", "c": "3"}, bob, ann)
	ann.wantVersions("a", 1)
}

func TestDeletingTheWholeFolderDeletesNoDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1", "dir/b": "2"})
	bob.remove(".")
	bob.awaitState(client.FolderPaused)
	check(t, bob.RemoveFolder(t.Context(), bob.dir))
	settle(files{"a": "1", "dir/b": "2"}, bob.add("news"), ann)
	ann.wantVersions("a", 1)
}

func TestAFolderRestoredFromABackupUndoesNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1"})
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(bob.dir)))
	ann.save(files{"a": "newer", "b": "new"})
	settle(files{"a": "newer", "b": "new"}, ann, bob)
	bob.Stop()
	bob.remove(".")
	check(t, os.Rename(backup, bob.dir))
	bob.Start()
	settle(files{"a": "newer", "b": "new"}, bob, ann)
	ann.wantVersions("a", 2)
}

func TestAFullDiskPausesSyncing(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has another error for it")
	}
	for _, failing := range []foldersync.Op{foldersync.OpWrite, foldersync.OpSync} {
		t.Run(string(failing), func(t *testing.T) {
			_, ann, bob := pair(t, files{"a": "1", "mine": "text"})
			bob.onIO(func(op foldersync.Op, _ string) error {
				if op == failing {
					return syscall.ENOSPC
				}
				return nil
			})
			ann.save(files{"a": "one", "b": "2"})
			bob.awaitFolder("a pause", func(f client.Folder) bool {
				return f.State == client.FolderPaused && strings.Contains(f.Reason, "full")
			})
			bob.awaitFiles(files{"a": "1", "mine": "text"})
			if failing == foldersync.OpWrite {
				bob.save(files{"mine": ""}) // a save that got no further than emptying the file
				bob.awaitProblem(client.ProblemError, "mine")
			}
			bob.save(files{"mine": "saved again"})
			bob.onIO(nil)
			settle(files{"a": "one", "b": "2", "mine": "saved again"}, ann, bob)
			ann.wantVersions("mine", 2)
			ann.wantVersions("b", 1)
		})
	}
}

// Chunks can repeat, so a writer needs no large disk to make a large document.
func TestADocumentLargerThanTheDiskIsNotStarted(t *testing.T) {
	n := newNewsroom(t)
	n.ann.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpWrite && name == "huge" {
			t.Error("the download began")
			return syscall.EIO
		}
		return nil
	})
	n.ann.Stop()
	n.ann.Config.Folders.Room = func() int64 { return 100 << 20 }
	n.ann.Start()
	bob := n.member("Bob", client.Write, false)
	doc, local := client.Doc{Scope: "news", Path: "small"}, client.WriteOptions{Wait: client.Local}
	doc.Resource = must(bob.Commit(t.Context(), doc, []client.Piece{client.NewChunk(make([]byte, 1<<20))}, local)).Resource
	doc.Path = "huge"
	must(bob.Commit(t.Context(), doc, slices.Repeat([]client.Piece{client.KeepAll()}, 200), local))
	n.ann.awaitProblem(client.ProblemError, "huge")
}

func TestAnErrorIsNeverADeletion(t *testing.T) {
	_, ann, bob := pair(t, files{"dir/a": "1", "b": "2", "gone": "3"})
	bob.Stop()
	bob.save(files{"b": "two"})
	bob.remove("gone")
	bob.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpList && name == "dir" || op == foldersync.OpRead && name == "b" {
			return syscall.EIO
		}
		return nil
	})
	bob.Start()
	bob.awaitProblem(client.ProblemError, "dir")
	bob.awaitProblem(client.ProblemError, "b")
	settle(files{"dir/a": "1", "b": "2"}, ann) // the real deletion has come, so a false one would have
	bob.onIO(nil)
	settle(files{"dir/a": "1", "b": "two"}, ann, bob)
	ann.wantVersions("dir/a", 1)
}

func TestASaveInTheLastInstantIsNotOverwritten(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "start"})
	var once [2]sync.Once
	bob.onIO(func(op foldersync.Op, name string) (err error) {
		if op == foldersync.OpPlace && len(name) == 1 {
			once[name[0]-'a'].Do(func() { err = os.WriteFile(bob.path(name), []byte("Bob's "+name), 0o644) })
		}
		return err
	})
	ann.save(files{"a": "Ann's a", "b": "Ann's b"})
	converge(having("Ann's a", "Ann's b", "Bob's a", "Bob's b"), ann, bob)
}

// powerCut follows what a folder has made durable, and fails all I/O after a number of steps.
type powerCut struct {
	mu    sync.Mutex
	steps int
	cut   chan struct{}
	// unsynced files may lose their content, and unlisted ones their new directory entry.
	unsynced, placed, unlisted map[string]bool
}

func (p *powerCut) step(op foldersync.Op, name string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if op != foldersync.OpWrite && op != foldersync.OpSync && op != foldersync.OpPlace {
		return nil
	}
	if p.steps--; p.steps == -1 {
		close(p.cut)
	}
	switch {
	case p.steps < 0:
		return errors.New("the power has failed")
	case op == foldersync.OpWrite:
		p.unsynced[name] = true
	case op == foldersync.OpPlace:
		p.placed[name], p.unlisted[name] = true, true
	default:
		delete(p.unsynced, name)
		for file := range p.unlisted {
			if path.Dir(file) == name {
				delete(p.unlisted, file)
			}
		}
	}
	return nil
}

// The power fails at each step of a download. With lose, the disk then keeps as
// little as it may; without, it keeps files of which the index knows nothing.
func TestAPowerFailureAfterDownloadsUploadsNothing(t *testing.T) {
	const lastStep = 7 // two files are written, synced and placed, and two directories synced
	for _, lose := range []bool{true, false} {
		t.Run(fmt.Sprint("lose=", lose), func(t *testing.T) {
			want := files{"old": "0"}
			_, ann, bob := pair(t, want)
			for steps := range lastStep + 1 {
				bob.Stop()
				before, fresh := want["old"], fmt.Sprint("dir/new", steps)
				want["old"], want[fresh] = fmt.Sprint("text ", steps), "new"
				ann.save(files{"old": want["old"], fresh: "new"})
				settle(want, ann)

				p := &powerCut{steps: steps, cut: make(chan struct{}), unsynced: map[string]bool{}, placed: map[string]bool{}, unlisted: map[string]bool{}}
				bob.onIO(p.step)
				bob.Start()
				<-p.cut
				bob.Stop()
				for name := range p.placed {
					switch {
					case p.unsynced[name]:
						bob.save(files{name: ""})
					case lose && p.unlisted[name] && name == "old":
						bob.save(files{name: before})
					case lose && p.unlisted[name]:
						bob.remove(name)
					}
				}
				bob.onIO(nil)
				bob.Start()
				settle(want, bob, ann)
				bob.wantVersions("old", steps+2)
				bob.wantVersions(fresh, 1)
			}
		})
	}
}

func TestAWipedStoreLosesNothing(t *testing.T) {
	n, ann, bob := pair(t, files{"kept": "1", "edited.txt": "1\n2\n3\n", "deleted": "3"})
	n.host.Stop()
	bob.save(files{"edited.txt": "one\n2\n3\n", "new": "only here"})
	bob.awaitUnsaved(2)
	bob.Wipe()
	bob.Start()
	bob.awaitState(client.FolderPaused)
	bob.awaitFiles(files{"kept": "1", "edited.txt": "one\n2\n3\n", "deleted": "3", "new": "only here"})
	bob.Stop()

	n.host.Start()
	ann.save(files{"edited.txt": "1\n2\nthree\n"})
	ann.remove("deleted")
	settle(files{"kept": "1", "edited.txt": "1\n2\nthree\n"}, ann)
	bob.Start()
	settle(files{"kept": "1", "edited.txt": "one\n2\nthree\n", "new": "only here"}, ann, bob)
	ann.wantVersions("kept", 1)
}

func TestALostIndexLosesNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1", "b": "2"})
	bob.Wipe(foldersync.IndexDir)
	bob.remove("b")
	ann.save(files{"a": "one"})
	settle(files{"a": "one", "b": "2"}, ann)
	bob.Start()
	settle(files{"a": "one", "b": "2"}, bob, ann)
	ann.wantDocuments("a", "b")
}

// Bob's last save had reached the host, and then both lost their stores. Ann has only the text before it.
func TestOlderTextNeverReplacesTheNewestSave(t *testing.T) {
	n, ann, bob := pair(t, files{"a": "first"})
	bob.save(files{"a": "second"})
	settle(files{"a": "second"}, ann, bob)
	ann.Stop()
	bob.save(files{"a": "newest"})
	bob.AwaitText("news:a", "newest")
	settle(files{"a": "newest"}, bob)
	bob.Wipe()
	n.host.Wipe()
	n.host.Start()
	bob.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpPlace {
			t.Errorf("%s was replaced", name)
		}
		return nil
	})
	bob.Start()
	ann.Start()
	settle(files{"a": "newest"}, ann, bob)
	ann.wantDocuments("a")
}

func TestANewFileThatAFullDiskCutShortIsNotSent(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has another error for it")
	}
	_, ann, bob := pair(t, files{})
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op == foldersync.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	whole := strings.Repeat("word ", 2000)
	bob.save(files{"notes.txt": whole[:8192]})
	bob.awaitProblem(client.ProblemHeld, "notes.txt")

	// Neither room nor a restart makes it whole.
	bob.Stop()
	bob.onIO(nil)
	bob.Start()
	bob.awaitProblem(client.ProblemHeld, "notes.txt")
	bob.save(files{"notes.txt": whole})
	settle(files{"notes.txt": whole}, ann, bob)
	ann.wantVersions("notes.txt", 1)
}

func TestAStoreThatIsFetchedBackSlowlyRemovesNoFile(t *testing.T) {
	want := files{}
	for i := range 300 { // They are listed long before their content is here.
		content := make([]byte, 30_000)
		must(rand.Read(content))
		want[fmt.Sprint(i)] = string(content)
	}
	_, ann, bob := pair(t, want)
	bob.Wipe()
	line := new(testnet.Network)
	bob.Config.Network = line
	lift := line.Throttle(100_000)
	bob.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpMove {
			t.Errorf("%s was taken away", name)
		}
		return nil
	})
	bob.Start()
	testnet.Eventually(t, "the list", func() error {
		if docs, err := bob.List(t.Context(), "news", client.ListOptions{}); len(docs) < len(want) {
			return fmt.Errorf("it has %d (%w)", len(docs), err)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // for the folder to look again
	lift()
	settle(want, bob, ann)
}
