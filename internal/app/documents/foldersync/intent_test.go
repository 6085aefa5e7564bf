package foldersync_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

func TestMovingAParagraphWhileStoppedNeverUndoesItsRedaction(t *testing.T) {
	const told, rest = "Our source, the clerk, saw it.\n\n", "Second.\n\nThird.\n\nFourth.\n\n"
	_, ann, bob := pair(t, files{"cut.md": "Start.\n\n" + told + rest, "reworded.md": "Start.\n\n" + told + rest})
	bob.Stop()
	redacted := files{"cut.md": "Start.\n\n" + rest, "reworded.md": "Start.\n\nOur source saw it.\n\n" + rest}
	ann.save(redacted)
	for name, text := range redacted {
		ann.AwaitText("news:"+name, text)
		bob.save(files{name: "Start.\n\n" + rest + told})
	}
	settle(redacted, ann)
	bob.Start()
	got := converge(func(got files) bool { return got["reworded.md"] != redacted["reworded.md"] || len(got) > 2 }, bob, ann)
	for name := range redacted {
		shown := slices.ContainsFunc(slices.Collect(maps.Keys(got)), func(other string) bool {
			return strings.HasPrefix(other, strings.TrimSuffix(name, ".md")+" (conflict")
		})
		if strings.Contains(got[name], "clerk") && !shown {
			t.Errorf("%s names the clerk again, with no conflict copy: %q", name, got)
		}
	}
}

// crashOnceThat stops a peer at its folder's first sync or commit after something has happened, so that the index is not told of it.
func (d *desk) crashOnceThat(happened func() bool, cause func()) {
	d.t.Helper()
	var crashed atomic.Bool
	d.onIO(func(op foldersync.Op, _ string) error {
		if op != foldersync.OpSync && op != foldersync.OpRecord || !happened() {
			return nil
		}
		crashed.Store(true)
		return errors.New("the power has failed")
	})
	cause()
	d.awaitFolder("the crash", func(client.Folder) bool { return crashed.Load() })
	d.Stop()
	d.onIO(nil)
}

func TestAnEditOfADownloadThatACrashLeftUnrecordedIsKeptBesideIt(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": "One.\n\nEnd.\n"})
	const placed, edited = "One. Two.\n\nEnd.\n", "Bob: One. Two.\n\nEnd.\n"
	bob.crashOnceThat(func() bool { text, _ := os.ReadFile(bob.path("story.md")); return string(text) == placed },
		func() { ann.save(files{"story.md": placed}) })
	bob.save(files{"story.md": edited})
	bob.Start()
	if got := converge(having(placed, edited), bob, ann); got["story.md"] != placed {
		t.Errorf("got %q", got)
	}
}

func TestADownloadThatACrashLeftUnrecordedGoesWithItsDocument(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": "A story."})
	bob.crashOnceThat(func() bool { _, err := os.Stat(bob.path("memo.md")); return err == nil },
		func() { ann.save(files{"memo.md": "the clerk"}) })
	ann.erase("memo.md", "")
	bob.Start()
	settle(files{"story.md": "A story."}, bob, ann)
}

func TestAnEditOfASaveThatACrashLeftUnrecordedBuildsOnIt(t *testing.T) {
	for name, then := range map[string]string{"taken back": "A source.\n", "typed on": "A source. The clerk, we think.\n"} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story.md": "A source.\n"})
			first := bob.stat("story.md").Version
			var sent atomic.Bool
			bob.crashOnceThat(func() bool {
				if doc, err := bob.Stat(t.Context(), client.Doc{Scope: "news", Path: "story.md"}); err == nil && doc.Version != first {
					sent.Store(true)
				}
				return sent.Load()
			}, func() { bob.save(files{"story.md": "A source. The clerk.\n"}) })
			bob.save(files{"story.md": then})
			bob.Start()
			settle(files{"story.md": then}, bob, ann)
			bob.wantVersions("story.md", 3)
		})
	}
}

func TestACrashInAColleaguesRenameInventsNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"scans/1": "one", "scans/2": "two"})
	bob.crashOnceThat(func() bool { _, err := os.Stat(bob.path("evidence/1")); return err == nil }, func() { ann.rename("scans", "evidence") })
	bob.save(files{"evidence/1": "one, edited"})
	bob.Start()
	settle(files{"evidence/1": "one, edited", "evidence/2": "two"}, bob, ann)
	ann.wantDocuments("evidence/1", "evidence/2")
}

// hasLeft returns a test of whether a document has gone on from a version.
func (d *desk) hasLeft(first client.Document) func() bool {
	return func() bool {
		doc, err := d.Stat(d.t.Context(), client.Doc{Scope: "news", Resource: first.Resource})
		return err == nil && doc.Version != first.Version
	}
}

func TestARenameAfterACrashBuildsOnTheOneThatWasSent(t *testing.T) {
	_, ann, bob := pair(t, files{"scans/1": "one", "scans/2": "two"})
	bob.Stop()
	bob.rename("scans", "draft")
	bob.save(files{"draft/2": "two, edited"}) // which gives the batch something to sync
	first := ann.stat("scans/1")
	started := make(chan struct{})
	sent := bob.hasLeft(first)
	bob.crashOnceThat(func() bool { <-started; return sent() }, func() { bob.Start(); close(started) })
	bob.rename("draft", "evidence")
	bob.Start()
	settle(files{"evidence/1": "one", "evidence/2": "two, edited"}, bob, ann)
	if log := must(bob.Log(t.Context(), client.Doc{Scope: "news", Path: "evidence/1"})); len(log) != 3 || !slices.Equal(log[0].Parents, []string{log[1].Version}) {
		t.Errorf("the history is %+v", log)
	}
}

func TestAnEditOfALongTextAfterACrashBuildsOnTheOneThatWasSent(t *testing.T) {
	long := strings.Repeat("The port paid three times its own estimate.\n", 30_000)
	_, ann, bob := pair(t, files{"story.md": long})
	bob.crashOnceThat(bob.hasLeft(bob.stat("story.md")), func() { bob.replace("story.md", long+"One more") })
	bob.save(files{"story.md": long + "One more word."})
	bob.Start()
	settle(files{"story.md": long + "One more word."}, bob, ann)
	bob.wantVersions("story.md", 3)
}

func TestALargeFileThatIsRenamedWhileItIsSentIsOneDocument(t *testing.T) {
	ann := newNewsroom(t).ann
	recording := strings.Repeat("0123456789abcdef", 600_000)
	var reads atomic.Int32
	ann.onIO(func(op foldersync.Op, name string) error {
		// It is read for its sum, and then to be sent. The folder hears of the rename in the meantime.
		if op == foldersync.OpRead && name == "new/interview.wav" && reads.Add(1) == 2 {
			check(t, os.Rename(ann.path("new"), ann.path("Interview")))
			ann.save(files{"later": "1"})
			ann.AwaitText("news:later", "1")
		}
		return nil
	})
	ann.replace("new/interview.wav", recording)
	settle(files{"Interview/interview.wav": recording, "later": "1"}, ann)
	ann.wantDocuments("Interview/interview.wav", "later")
}

func TestANewFileThatACrashLeftUnrecordedIsItsDocuments(t *testing.T) {
	for how, then := range map[string]func(ann, bob *desk){
		"renamed": func(ann, bob *desk) {
			bob.rename("memo", "note")
			bob.Start()
			settle(files{"note": "the clerk"}, bob, ann)
			ann.wantDocuments("note")
		},
		"deleted": func(ann, bob *desk) {
			bob.remove("memo")
			bob.Start()
			settle(files{}, ann, bob)
		},
		"erased": func(ann, bob *desk) {
			ann.erase("memo", "")
			bob.save(files{"next": "1"})
			bob.Start()
			settle(files{"next": "1"}, ann)
			bob.awaitUnsaved(0)
			bob.wantDocuments("next")
		},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{})
			bob.crashOnceThat(func() bool {
				_, err := bob.Stat(t.Context(), client.Doc{Scope: "news", Path: "memo"})
				if err == nil {
					ann.AwaitText("news:memo", "the clerk")
				}
				return err == nil
			}, func() { bob.save(files{"memo": "the clerk"}) })
			then(ann, bob)
		})
	}
}
