package foldersync_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const (
	secretText   = "The leak came from the deputy clerk at the harbour office, who is paid on Fridays."
	secretBinary = "\x00the deputy clerk"
)

// withPrivate gives Ann a folder that only she can read, with these files.
func withPrivate(t *testing.T, secrets files) (ann, bob, private *desk) {
	_, ann, bob = pair(t, files{})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "private"}))
	private = ann.beside("private", "private")
	private.save(secrets)
	private.awaitFileCount(len(secrets))
	return ann, bob, private
}

func TestNoWayOfSavingReleasesAHeldFile(t *testing.T) {
	// Each returns the name under which the content ends up.
	for how, c := range map[string]struct {
		content string
		save    func(d *desk, edited string) string
	}{
		"renamed and edited": {secretBinary, func(d *desk, edited string) string {
			d.rename("tip.doc", "other.bin")
			d.save(files{"other.bin": edited})
			return "other.bin"
		}},
		"saved anew and renamed": {secretBinary, func(d *desk, edited string) string {
			d.replace("tip.doc", edited)
			d.rename("tip.doc", "other.doc")
			return "other.doc"
		}},
		"saved under another name": {secretText, func(d *desk, edited string) string {
			d.save(files{"dir/other.md": "Draft. " + edited})
			return "dir/other.md"
		}},
		"exported": {secretBinary, func(d *desk, edited string) string {
			d.save(files{"tip (final).pdf": edited})
			return "tip (final).pdf"
		}},
		"moved over a synced file": {secretBinary, func(d *desk, edited string) string {
			d.save(files{"tip.doc": edited})
			d.rename("tip.doc", "plain.txt")
			return "plain.txt"
		}},
	} {
		for when, running := range map[string]bool{"running": true, "stopped": false} {
			t.Run(how+"/"+when, func(t *testing.T) {
				ann, bob, private := withPrivate(t, files{"tip.doc": c.content})
				ann.save(files{"plain.txt": "plain"})
				check(t, os.Rename(private.path("tip.doc"), ann.path("tip.doc")))
				ann.awaitProblem(client.ProblemHeld, "tip.doc")
				ann.awaitUnsaved(0)
				if !running {
					ann.Stop()
				}
				name := c.save(ann, c.content+" More.")
				if ann.save(files{"harmless.txt": "Lunch is at one."}); !running {
					ann.Start()
				}
				ann.awaitProblem(client.ProblemHeld, name)
				settle(files{"plain.txt": "plain", "harmless.txt": "Lunch is at one."}, bob)
			})
		}
	}
}

func TestWhatAnOfficeProgramSavesWhileItShowsAHeldFileIsHeld(t *testing.T) {
	ann, _, _ := withPrivate(t, files{"tip.doc": secretBinary})
	ann.save(files{"tip.doc": secretBinary})
	ann.awaitProblem(client.ProblemHeld, "tip.doc")
	ann.save(files{".~lock.tip.doc#": "Ann"})
	ann.save(files{"other.odt": "\x00converted"})
	ann.remove(".~lock.tip.doc#")
	ann.awaitProblem(client.ProblemHeld, "other.odt")
}

func TestAHoldOutlastsItsFilesAbsence(t *testing.T) {
	ann, bob, _ := withPrivate(t, files{"tip.doc": secretBinary})
	ann.save(files{"tip.doc": secretBinary})
	ann.awaitProblem(client.ProblemHeld, "tip.doc")
	ann.remove("tip.doc")
	ann.awaitFolder("the file to be gone", func(f client.Folder) bool { return f.State == client.FolderInSync && len(f.Problems) == 0 })
	ann.Stop()
	ann.Start()
	ann.save(files{"tip.doc": secretBinary + "!"})
	ann.awaitProblem(client.ProblemHeld, "tip.doc")

	// Once it is allowed, so are its later saves.
	must(ann.AllowFile(t.Context(), ann.dir))
	settle(files{"tip.doc": secretBinary + "!"}, ann, bob)
	ann.replace("tip.doc", secretBinary+"!!")
	settle(files{"tip.doc": secretBinary + "!!"}, ann, bob)
}

func TestADirectoryLastSyncedWithFewerReadersIsNotAddedUnasked(t *testing.T) {
	ann, bob, private := withPrivate(t, files{"sub/notes.txt": secretText, "photo.raw": "\x00\x01unknown"})
	check(t, ann.RemoveFolder(t.Context(), ann.dir))
	check(t, private.RemoveFolder(t.Context(), private.dir))
	ann.Stop()
	ann.Start()
	refused := func(dir string) {
		t.Helper()
		_, err := ann.AddFolder(t.Context(), dir, "news")
		if held, ok := errors.AsType[*client.Error](err); !ok || held.Code != client.CodeHeld || !strings.Contains(held.Message, "Bob") {
			t.Fatalf("adding %s: %v", dir, err)
		}
	}
	for _, dir := range []string{private.dir, private.path("sub"), filepath.Dir(private.dir)} {
		refused(dir)
	}
	check(t, os.Rename(private.dir, private.dir+" renamed"))
	private.dir += " renamed"
	refused(private.dir)

	// The user agrees to the readers, and is still asked about metadata.
	must(ann.AddFolderWith(t.Context(), client.FolderRequest{Dir: private.dir, Scope: "news", Confirmed: true}))
	private.awaitProblem(client.ProblemHeld, "photo.raw")
	settle(files{"sub/notes.txt": secretText}, bob)
	private.awaitUnsaved(0)
	private.save(files{"later.bin": "\x00made for the newsroom"})
	settle(files{"sub/notes.txt": secretText, "later.bin": "\x00made for the newsroom"}, bob)
}

func TestAFileFromARemovedFolderIsStillHeld(t *testing.T) {
	ann, _, private := withPrivate(t, files{"tip.txt": secretText})
	check(t, private.RemoveFolder(t.Context(), private.dir))
	ann.save(files{"copy.txt": secretText})
	ann.awaitProblem(client.ProblemHeld, "copy.txt")
}

func TestAStoryMovedToAClosedGroupDoesNotComeBack(t *testing.T) {
	n, ann, bob := pair(t, files{"edited.md": secretText, "reopened.md": "Another story, about the night shift at the docks."})
	cat := n.writer("Cat")
	cat.awaitFileCount(2)
	must(ann.CreateGroup(t.Context(), "news/closed"))
	bob.Stop()
	for _, name := range []string{"edited.md", "reopened.md"} {
		must(ann.Move(t.Context(), testnet.Doc("news:"+name), testnet.Doc("news/closed:"+name), client.WriteOptions{}))
	}
	bob.save(files{"edited.md": secretText + " Checked."})
	bob.Start()
	settle(files{}, cat)
	cat.save(files{"reopened.md": "Another story, about the night shift at the docks. Saved by an editor that still showed it."})
	cat.awaitProblem(client.ProblemHeld, "reopened.md")
	bob.awaitProblem(client.ProblemHeld, "edited.md")
	bob.awaitFiles(files{"edited.md": secretText + " Checked."})
	if names := ann.resources(); len(names) > 0 {
		t.Errorf("the open space has %q", names)
	}
}

func TestAStoryDraggedIntoANarrowerFolderDoesNotComeBack(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": secretText})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "closed"}))
	closed := ann.beside("closed", "closed")
	bob.Stop()
	check(t, os.Rename(ann.path("story.md"), closed.path("story.md")))
	closed.awaitFileCount(1)
	testnet.Eventually(t, "the move to be final", func() error {
		if log := must(ann.Log(t.Context(), testnet.Doc("news:story.md"))); !slices.ContainsFunc(log, func(v client.Version) bool { return v.Action == client.MovedAway }) {
			return fmt.Errorf("%+v", log)
		}
		return nil
	})
	bob.save(files{"story.md": secretText + " Checked.", "other": "news"})
	bob.Start()
	settle(files{"other": "news"}, ann)
	bob.awaitUnsaved(0)
	if names := bob.resources(); len(names) != 1 {
		t.Errorf("the open space has %q", names)
	}
}

func TestACopyThatIsStillBeingMadeIsHeld(t *testing.T) {
	tape := strings.Repeat("\x00the clerk speaks", 100_000)
	ann, _, _ := withPrivate(t, files{"tape.wav": tape})
	ann.save(files{"clip.wav": tape[:len(tape)/3]})
	ann.awaitProblem(client.ProblemHeld, "clip.wav")
}
