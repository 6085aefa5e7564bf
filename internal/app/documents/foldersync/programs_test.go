package foldersync_test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// open returns a file that a program holds open for appending.
func (d *desk) open(name string) *os.File {
	file := must(os.OpenFile(d.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644))
	d.t.Cleanup(func() { _ = file.Close() })
	return file
}

func (d *desk) versions(name string) int {
	return len(must(d.Log(d.t.Context(), client.Doc{Scope: "news", Path: name})))
}

func TestAnOfficeProgramMayDropItsLockWhileItSaves(t *testing.T) {
	_, ann, bob := pair(t, files{"report.odt": "\x00start", "other": "0"})
	bob.save(files{".~lock.report.odt#": "Bob"})
	ann.save(files{"report.odt": "\x00Ann's"})
	bob.awaitProblem(client.ProblemInUse, "report.odt")

	// The folder looks at the file again while the lock is away.
	bob.remove(".~lock.report.odt#")
	ann.Write("news:report.odt", "\x00Ann's second", client.Saved)
	bob.AwaitText("news:report.odt", "\x00Ann's second")
	time.Sleep(50 * time.Millisecond)
	bob.save(files{".~lock.report.odt#": "Bob", "lu1.tmp": "\x00Bob's"})
	bob.rename("lu1.tmp", "report.odt")
	bob.remove(".~lock.report.odt#")
	converge(having("\x00Ann's second", "\x00Bob's", "0"), ann, bob)
}

func TestAFileThatIsOpenForWritingIsNeitherReplacedNorRemoved(t *testing.T) {
	const start = "Title\n\nFirst line.\n"
	_, ann, bob := pair(t, files{"edited.txt": start, "deleted.txt": start + "2", "renamed.txt": start + "3"})
	open := []*os.File{bob.open("edited.txt"), bob.open("deleted.txt"), bob.open("renamed.txt")}
	ann.save(files{"edited.txt": "Headline\n\nFirst line.\n"})
	ann.remove("deleted.txt")
	ann.rename("renamed.txt", "new.txt")
	for _, name := range []string{"edited.txt", "deleted.txt", "renamed.txt"} {
		bob.awaitProblem(client.ProblemInUse, name)
	}
	for _, file := range open {
		must(file.WriteString("\nLate line.\n"))
		check(t, file.Close())
	}
	bob.acceptLeftBehind()
	settle(files{
		"edited.txt": "Headline\n\nFirst line.\n\nLate line.\n", "deleted.txt": start + "2\nLate line.\n", "new.txt": start + "3\nLate line.\n",
	}, ann, bob)
}

func TestAFileThatIsOpenedInTheLastInstantIsPutBack(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can both swap files and tell at once who writes to one")
	}
	_, ann, bob := pair(t, files{"a": "start"})
	opened := make(chan *os.File, 1)
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op == foldersync.OpPlace {
			bob.onIO(nil)
			opened <- bob.open("a")
		}
		return nil
	})
	ann.save(files{"a": "Ann's"})
	file := <-opened
	bob.awaitProblem(client.ProblemInUse, "a")
	must(file.WriteString(" and Bob's"))
	check(t, file.Close())
	converge(having("Ann's", "start and Bob's"), ann, bob)
}

func TestADatabaseTravelsWithoutItsJournalAndOnlyWhenWhole(t *testing.T) {
	const header, log = "SQLite format 3\x00", "\x37\x7f\x06\x82"
	closeTips := func(d *desk) {
		d.remove("tips.db-wal")
		d.remove("tips.db-shm")
	}
	for order, closeBoth := range map[string]func(ann, bob *desk){
		"the changed one closes first": func(ann, bob *desk) {
			closeTips(bob)
			ann.awaitFile("tips.db", header+"whole")
			bob.awaitFile("History", header+"1")
			bob.remove("History-wal")
		},
		// Once a colleague's has replaced one file that cannot be compared, the user is asked about others of its kind.
		"the colleague's closes first": func(_, bob *desk) {
			bob.remove("History-wal")
			bob.awaitFile("History", header+"Ann's")
			bob.awaitFolder("the download to be noted", func(f client.Folder) bool {
				return !slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool { return p.Path == "History" })
			})
			bob.wantVersions("tips.db", 1)
			closeTips(bob)
			bob.awaitProblem(client.ProblemHeld, "tips.db")
			bob.allow("tips.db")
		},
	} {
		t.Run(order, func(t *testing.T) {
			_, ann, bob := pair(t, files{"tips.db": header + "1", "History": header + "1", "travel": "a", "travel-journal": "b"})
			bob.save(files{"tips.db-wal": log, "tips.db-shm": "index", "History-wal": log})
			bob.save(files{"tips.db": header + "half"})
			ann.save(files{"History": header + "Ann's"})
			ann.Write("news:tips.db-journal", "sent by an earlier release", client.Saved)
			bob.awaitProblem(client.ProblemInUse, "tips.db")
			bob.awaitProblem(client.ProblemInUse, "History")
			ann.wantVersions("tips.db", 1)

			bob.save(files{"tips.db": header + "whole"})
			closeBoth(ann, bob)
			settle(files{"tips.db": header + "whole", "History": header + "Ann's", "travel": "a", "travel-journal": "b"}, ann, bob)
			ann.wantDocuments("tips.db", "History", "travel", "travel-journal", "tips.db-journal")
		})
	}
}

func TestASaveThatAFullDiskCutShortIsNotSent(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has another error for it")
	}
	zip := func(fill string) string { return "PK\x03\x04" + strings.Repeat(fill, 10_000) + "PK\x05\x06" }
	start := files{"saved.bin": "\x00old", "deleted.bin": "\x00older", "meant.bin": "\x00oldest", "story.docx": zip("a"), "notes.txt": strings.Repeat("word ", 2000)}
	_, ann, bob := pair(t, start)
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op == foldersync.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	for _, name := range []string{"saved.bin", "deleted.bin", "meant.bin"} {
		bob.save(files{name: strings.Repeat(name[:1], 8192)})
		bob.awaitProblem(client.ProblemError, name)
	}

	// Room does not make them whole, and these two were cut short while the peer was not looking.
	bob.Stop()
	bob.onIO(nil)
	bob.save(files{"story.docx": zip("b")[:8192], "notes.txt": start["notes.txt"][:4096]})
	bob.Start()
	for name := range start {
		bob.awaitProblem(client.ProblemError, name)
		bob.wantVersions(name, 1)
	}

	bob.save(files{"saved.bin": "\x00whole", "story.docx": zip("b")})
	bob.remove("deleted.bin")
	bob.remove("notes.txt")
	must(bob.AllowFile(t.Context(), bob.path("meant.bin")))
	start["saved.bin"], start["story.docx"], start["meant.bin"] = "\x00whole", zip("b"), strings.Repeat("m", 8192)
	settle(start, ann, bob)
}

func TestAGrowingFileMakesFewVersions(t *testing.T) {
	const writes = 60
	for how, appender := range map[string]func(d *desk) (write func(string), end func()){
		"held open": func(d *desk) (func(string), func()) {
			file := d.open("tape")
			return func(text string) { must(file.WriteString(text)) }, func() { _ = file.Close() }
		},
		"opened each time": func(d *desk) (func(string), func()) {
			return func(text string) {
				file := d.open("tape")
				must(file.WriteString(text))
				_ = file.Close()
			}, func() {}
		},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{})
			write, end := appender(bob)
			want := ""
			for i := range writes {
				write(fmt.Sprintln(i))
				want += fmt.Sprintln(i)
				time.Sleep(90 * time.Millisecond)
			}
			end()
			settle(files{"tape": want}, ann, bob)
			if n := ann.versions("tape"); n > writes/3 {
				t.Errorf("%d writes made %d versions", writes, n)
			}
		})
	}
}

func TestALargeFileThatNeverRestsIsSavedAsFarAsItHasGot(t *testing.T) {
	slow.Test(t)
	_, ann, bob := pair(t, files{})
	tape := bob.open("tape")
	start := strings.Repeat("frame\x00", 1_500_000)
	must(tape.WriteString(start))
	var readings atomic.Int32
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op == foldersync.OpRead {
			readings.Add(1)
		}
		return nil
	})
	// The first version is due after half a minute.
	for began := time.Now(); bob.status().Files == 0; time.Sleep(time.Millisecond) {
		if must(tape.WriteString("more")); time.Since(began) > 3*testnet.Patience {
			t.Fatalf("it was never saved: %+v", bob.status())
		}
	}
	if n := readings.Load(); n > 4 {
		t.Errorf("it was read %d times", n)
	}
	check(t, tape.Close())
	settle(files{"tape": string(must(os.ReadFile(bob.path("tape"))))}, ann, bob)
	first := must(ann.Log(t.Context(), testnet.Doc("news:tape")))
	if len(first) > 3 || first[0].Size < int64(len(start)) {
		t.Errorf("its versions are %+v", first)
	}
}

func TestAFileThatIsOpenOnlyForReadingIsNotReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere the reader would have to be another process")
	}
	_, ann, bob := pair(t, files{"story": "first"})
	file := must(os.Open(bob.path("story")))
	ann.save(files{"story": "second"})
	bob.awaitProblem(client.ProblemInUse, "story")
	bob.awaitFile("story", "first")
	check(t, file.Close())
	settle(files{"story": "second"}, ann, bob)
}
