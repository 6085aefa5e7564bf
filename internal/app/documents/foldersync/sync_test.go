package foldersync_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestBytesArePreservedExactly(t *testing.T) {
	large := make([]byte, 3<<20)
	must(rand.NewChaCha8([32]byte{}).Read(large))
	all := files{
		"crlf.txt": "one\r\ntwo\r\n", "mixed.txt": "a\rb\nc\r\nno end", "latin1.txt": "caf\xe9\n", "bom.txt": "\ufeffhello",
		"utf16.txt": "\xff\xfeh\x00i\x00\n\x00", "empty": "", "deep/er/still/\u4e2d\u6587 name.bin": string(large), ".hidden": "x",
	}
	_, ann, bob := pair(t, all)
	for name, text := range all {
		ann.AwaitText("news:"+name, text)
		all[name] = text + "\r"
	}
	bob.save(all)
	settle(all, ann, bob)
}

func TestManyFilesArriveInBatches(t *testing.T) {
	slow.Test(t)
	all := files{}
	for i := range 300 {
		all[fmt.Sprintf("d%d/f%d", i/30, i)] = fmt.Sprint(i)
	}
	n, ann, _ := pair(t, all)
	settle(all, n.writer("Cat"))
	ann.wantVersions("d3/f99", 1)
}

func TestFoldersFollowTheOtherWaysIn(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1", "b": "2", "dir/c": "3"})
	must(ann.Move(t.Context(), testnet.Doc("news:a"), testnet.Doc("news:was/a"), client.WriteOptions{}))
	must(ann.Move(t.Context(), testnet.Doc("news:b"), testnet.Doc("news:a"), client.WriteOptions{}))
	must(ann.Remove(t.Context(), testnet.Doc("news:dir/c"), client.WriteOptions{}))
	ann.Write("news:dir", "now a file", client.Saved)
	settle(files{"was/a": "1", "a": "2", "dir": "now a file"}, ann, bob)
	ann.wantVersions("a", 2)
}

func TestRenamesKeepTheDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"old/sub/a": "1", "old/b": "2", "c": "3"})
	a, c := ann.stat("old/sub/a"), ann.stat("c")
	bob.rename("old", "new")
	bob.rename("c", "new/d")
	settle(files{"new/sub/a": "1", "new/b": "2", "new/d": "3"}, ann, bob)
	if ann.stat("new/sub/a").Resource != a.Resource || ann.stat("new/d").Resource != c.Resource {
		t.Error("a rename made a new document")
	}
	if _, err := os.Stat(ann.path("old")); err == nil {
		t.Error("the emptied directory is still there")
	}
	// The moved directories are still watched.
	bob.save(files{"new/sub/a": "one"})
	ann.save(files{"new/b": "two"})
	settle(files{"new/sub/a": "one", "new/b": "two", "new/d": "3"}, ann, bob)
}

func TestGoingBackToAnEarlierTextIsAnEdit(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "first"})
	for _, text := range []string{"other", "first"} {
		bob.save(files{"a": text})
		settle(files{"a": text}, ann, bob)
	}
	bob.remove("a")
	settle(files{}, ann, bob)
	bob.save(files{"a": "first"})
	settle(files{"a": "first"}, ann, bob)
}

func TestAnEditThatKeepsSizeAndTimeIsSeen(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "first"})
	old := time.Now().Add(-time.Hour)
	check(t, os.Chtimes(bob.path("a"), old, old))
	bob.awaitState(client.FolderInSync)
	bob.Stop()
	bob.save(files{"a": "other"})
	check(t, os.Chtimes(bob.path("a"), old, old))
	bob.Start()
	settle(files{"a": "other"}, ann, bob)
}

func TestOnlyTheExecutableBitTravels(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no modes")
	}
	_, ann, bob := pair(t, files{"run": "1"})
	check(t, os.Chmod(bob.path("run"), 0o600))
	check(t, os.Chmod(ann.path("run"), 0o777))
	testnet.Eventually(t, "the mode", func() error {
		if mode := must(os.Stat(bob.path("run"))).Mode(); mode != 0o700 {
			return fmt.Errorf("it is %v", mode)
		}
		return nil
	})
}

func TestSavingByWriteDeleteAndRenameMakesOneVersion(t *testing.T) {
	_, ann, bob := pair(t, files{"a.txt": "0"})
	resource := ann.stat("a.txt").Resource
	for i, save := range []func(text string){
		func(text string) {
			bob.save(files{"a.txt.tmp": text})
			bob.remove("a.txt")
			time.Sleep(100 * time.Millisecond) // long enough to be seen missing
			bob.rename("a.txt.tmp", "a.txt")
		},
		func(text string) { // as Vim does
			bob.save(files{".a.txt.swp": "swap", "4913": ""})
			bob.remove("4913")
			bob.rename("a.txt", "a.txt~")
			bob.save(files{"a.txt": text})
			bob.remove("a.txt~")
			bob.remove(".a.txt.swp")
		},
		func(text string) { // as Word does
			bob.save(files{"~$a.txt": "lock", "~WRD0001.tmp": text})
			bob.rename("a.txt", "~WRL0002.tmp")
			bob.rename("~WRD0001.tmp", "a.txt")
			bob.remove("~WRL0002.tmp")
			bob.remove("~$a.txt")
		},
	} {
		text := fmt.Sprint("text ", i)
		bob.within(100*time.Millisecond, func() {
			save(text)
			settle(files{"a.txt": text}, ann, bob)
		})
		ann.wantVersions("a.txt", i+2)
	}
	ann.wantDocuments("a.txt")

	// A backup under an ordinary name is a document of its own.
	bob.within(150*time.Millisecond, func() {
		bob.rename("a.txt", "a.bak")
		time.Sleep(150 * time.Millisecond)
		bob.save(files{"a.txt": "last"})
		settle(files{"a.txt": "last", "a.bak": "text 2"}, ann, bob)
	})
	if ann.stat("a.txt").Resource != resource {
		t.Error("a save made a new document")
	}
}

func TestAFileOpenInAnOfficeProgramIsNotReplaced(t *testing.T) {
	_, ann, bob := pair(t, files{"report.odt": "\x00start"})
	bob.save(files{".~lock.report.odt#": "Bob"})
	ann.save(files{"report.odt": "\x00Ann's"})
	bob.awaitProblem(client.ProblemInUse, "report.odt")
	// Bob saves what he opened. Had the file been replaced, this would undo Ann's edit.
	bob.save(files{"report.odt": "\x00Bob's"})
	bob.remove(".~lock.report.odt#")
	converge(having("\x00Ann's", "\x00Bob's"), ann, bob)
}

func TestARenameThatChangesOnlyCaseKeepsTheDocument(t *testing.T) {
	n, ann, bob := pair(t, files{"notes.txt": "1"})
	mac := n.member("Mac", client.Write, true).add("news")
	settle(files{"notes.txt": "1"}, mac)
	resource := ann.stat("notes.txt").Resource
	bob.rename("notes.txt", "Notes.txt")
	settle(files{"Notes.txt": "1"}, ann, bob, mac)
	mac.rename("Notes.txt", "NOTES.txt")
	settle(files{"NOTES.txt": "1"}, ann, bob, mac)
	if ann.wantDocuments("NOTES.txt"); ann.stat("NOTES.txt").Resource != resource {
		t.Error("it is another document")
	}
}

func TestNamesThatOnlySomeSystemsTellApartAreBothKept(t *testing.T) {
	for what, names := range map[string][2]string{"case": {"Story.txt", "story.txt"}, "normalization": {"caf\u00e9.txt", "cafe\u0301.txt"}} {
		t.Run(what, func(t *testing.T) {
			n := newNewsroom(t)
			ann, mac := n.ann, n.member("Mac", client.Write, true).add("news")
			ann.Write("news:"+names[0], "same", client.Saved)
			ann.Write("news:"+names[1], "same", client.Saved)
			converge(having("same", "same"), ann)
			ann.awaitProblem(client.ProblemClash, "")
			mac.awaitProblem(client.ProblemClash, "")
			for name := range converge(having("same", "same"), mac) {
				if strings.Contains(name, "(conflict ") {
					mac.save(files{name: "edited"})
				}
			}
			converge(having("same", "edited"), ann)
			ann.wantDocuments(names[:]...)
		})
	}
}

func TestAFileAndADirectoryOfOneNameAreBothKept(t *testing.T) {
	n, ann, bob := pair(t, files{})
	n.apart(map[*desk]func(*desk){ann: saving(files{"x": "file"}), bob: saving(files{"x/y": "inside"})})
	if got := converge(having("file", "inside"), ann, bob); got["x/y"] != "inside" {
		t.Errorf("got %q", got)
	}
}

func TestADeletionStandsWhenALongOfflineDeviceReturns(t *testing.T) {
	_, ann, bob := pair(t, files{"old/a": "1", "old/b": "2", "kept": "3"})
	bob.Stop()
	ann.remove("old")
	settle(files{"kept": "3"}, ann)
	check(t, os.Chtimes(bob.path("old/a"), time.Now(), time.Now())) // a touch is no edit
	bob.Start()
	settle(files{"kept": "3"}, bob, ann)
	ann.wantVersions("old/a", 2)
}

func TestFoldersAreRememberedAndRemovedWithoutLoss(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1", "b": "2", "c": "3"})
	bob.Stop()
	bob.save(files{"a": "one"})
	bob.remove("b")
	bob.Start()
	settle(files{"a": "one", "c": "3"}, ann, bob)

	check(t, bob.RemoveFolder(t.Context(), bob.dir))
	bob.Stop()
	if bob.Start(); len(must(bob.Folders(t.Context()))) != 0 {
		t.Fatal("the folder came back")
	}
	ann.save(files{"a": "newer"})
	bob.AwaitText("news:a", "newer")
	bob.save(files{"c": "mine"})
	// Added again, an old version gives way, and an unknown one is kept beside the document.
	got := converge(having("newer", "3", "mine"), bob.add("news"), ann)
	if got["a"] != "newer" || got["c"] != "3" {
		t.Errorf("got %q", got)
	}
}

func TestOverlappingFoldersAreRefused(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1"})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "other"}))
	cases := map[string]client.Code{
		ann.dir: client.CodeExists, ann.path("new/sub"): client.CodeExists, filepath.Dir(ann.dir): client.CodeExists,
		bob.dir: client.CodeExists, bob.path("sub"): client.CodeExists, "relative": client.CodeInvalid,
		ann.Config.Home: client.CodeInvalid, filepath.Dir(ann.Config.Home): client.CodeInvalid, filepath.Join(ann.Config.Home, "x"): client.CodeInvalid,
	}
	spare := t.TempDir()
	check(t, os.WriteFile(filepath.Join(spare, "file"), nil, 0o600))
	cases[filepath.Join(spare, "file")] = client.CodeInvalid
	if os.Symlink(ann.dir, filepath.Join(spare, "link")) == nil {
		cases[filepath.Join(spare, "link", "sub")] = client.CodeExists
	}
	for dir, want := range cases {
		if _, err := ann.AddFolder(t.Context(), dir, "other"); client.CodeOf(err) != want {
			t.Errorf("adding %s: %v, want %s", dir, err, want)
		}
	}
	if _, err := ann.AddFolder(t.Context(), t.TempDir(), "news/"+client.PublicScope); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("adding a public folder: %v", err)
	}
	must(ann.AddFolder(t.Context(), ann.dir, "news"))

	// One that is moved into another is left out of it.
	other := ann.beside("other", "other")
	other.save(files{"secret": "s"})
	ann.AwaitText("other:secret", "s")
	check(t, os.Rename(other.dir, ann.path("inner")))
	ann.awaitProblem(client.ProblemSkipped, "inner")
	other.awaitState(client.FolderPaused)
	ann.wantDocuments("a")
}

func TestNoPathLeadsThroughALinkOrIntoTheFoldersOwnFiles(t *testing.T) {
	_, ann, bob := pair(t, files{"real/a": "1", "swapped/b": "2"})
	outside := t.TempDir()
	check(t, os.WriteFile(filepath.Join(outside, "private"), []byte("mine"), 0o600))
	if os.Symlink(outside, bob.path("out")) != nil {
		t.Skip("this system has no links")
	}
	bob.Stop()
	check(t, os.Symlink("real", bob.path("in")))
	check(t, os.Symlink(filepath.Join(outside, "private"), bob.path("file")))
	bob.remove("swapped")
	check(t, os.Symlink(outside, bob.path("swapped")))
	bob.Start()
	marker := must(os.ReadFile(bob.path(foldersync.MarkerName)))

	names := []string{"out/x", "out/private", "in/x", "file", foldersync.MarkerName, "sub/" + foldersync.MarkerName, ".HARBORLINE-folder", ".git/hooks/pre-commit"}
	for _, name := range names {
		ann.Write("news:"+name, "planted", client.Saved)
	}
	ann.Write("news:swapped/b", "planted", client.Saved)
	for _, name := range append(names, "swapped/b") {
		bob.awaitProblem(client.ProblemSkipped, name)
	}
	for _, name := range []string{"../x", "/x", `..\x`, "a/../../x"} {
		if _, err := ann.Put(t.Context(), client.Doc{Scope: "news", Path: name}, strings.NewReader(""), client.WriteOptions{}); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("writing %q: %v", name, err)
		}
	}
	bob.awaitFiles(files{"real/a": "1"})
	if got := must(readTree(outside)); len(got) != 1 || got["private"] != "mine" {
		t.Errorf("outside the folder: %q", got)
	}
	if string(must(os.ReadFile(bob.path(foldersync.MarkerName)))) != string(marker) {
		t.Error("the marker was replaced")
	}
	bob.AwaitText("news:file", "planted")
	bob.wantVersions("swapped/b", 2)
}

func TestALargeFileDelaysNoSave(t *testing.T) {
	_, ann, bob := pair(t, files{"note": "0"})
	want := files{"note": "0"}
	// Each side is held up in the middle of the large file until a save has gone through.
	reached, proceed := make(chan struct{}), make(chan struct{})
	stallAt := func(at foldersync.Op, times int64) func(foldersync.Op, string) error {
		var seen atomic.Int64
		return func(op foldersync.Op, name string) error {
			if op == at && name == "video" && seen.Add(1) <= times {
				reached <- struct{}{}
				<-proceed
			}
			return nil
		}
	}
	ann.onIO(stallAt(foldersync.OpRead, 2)) // once to know it, and once to send it
	bob.onIO(stallAt(foldersync.OpWrite, 1))
	large := strings.Repeat("frame\x00", 1_500_000)
	ann.save(files{"video": large})
	for i := range 3 {
		<-reached
		want["note"] = fmt.Sprint(i + 1)
		ann.save(want)
		bob.awaitFiles(want)
		proceed <- struct{}{}
	}
	want["video"] = large
	settle(want, ann, bob)

	bob.save(files{"video": large + "end"})
	settle(files{"note": "3", "video": large + "end"}, ann, bob)
	bob.rename("video", "film")
	settle(files{"note": "3", "film": large + "end"}, ann, bob)
	ann.wantVersions("film", 3)
}
