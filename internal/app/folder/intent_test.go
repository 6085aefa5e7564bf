package folder_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/app/folder"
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

// crashOnceThat stops a peer at its folder's first sync after something has happened, so that the index is not told of it.
func (d *desk) crashOnceThat(happened func() bool, cause func()) {
	var once sync.Once
	crashed := make(chan struct{})
	d.onIO(func(op folder.Op, _ string) error {
		if op != folder.OpSync || !happened() {
			return nil
		}
		once.Do(func() { close(crashed) })
		return errors.New("the power has failed")
	})
	cause()
	<-crashed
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
