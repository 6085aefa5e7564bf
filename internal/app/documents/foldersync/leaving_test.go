package foldersync_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// withSecond gives Ann a second folder, of a group that she alone reads, or Bob too.
func withSecond(t *testing.T, start files, shared bool) (n *newsroom, ann, bob, second *desk) {
	n, ann, bob = pair(t, start)
	must(ann.CreateGroup(t.Context(), "news/second"))
	if shared {
		ann.Share(bob.Peer, "news/second", client.Read)
	}
	second = ann.beside("second", "news/second")
	second.awaitUnsaved(0)
	return n, ann, bob, second
}

func (d *desk) drag(name string, to *desk) { check(d.t, os.Rename(d.path(name), to.path(name))) }

func (d *desk) restart() {
	d.Stop()
	d.Start()
}

func (d *desk) awaitEnd(resource string, want client.Action) {
	d.t.Helper()
	testnet.Eventually(d.t, "the document to end", func() error {
		log, err := d.Log(d.t.Context(), client.Doc{Scope: "news", Resource: resource})
		if !slices.ContainsFunc(log, func(v client.Version) bool { return v.Deleted && v.Action == want }) {
			return fmt.Errorf("%+v (%w)", log, err)
		}
		return nil
	})
}

// awaitLeaving waits until the first folder has dealt with all but these files, whose documents must still be listed.
func (d *desk) awaitLeaving(names ...string) {
	d.t.Helper()
	d.awaitFolder("the files to have left", func(f client.Folder) bool {
		var waiting []string
		for _, p := range f.Problems {
			waiting = append(waiting, p.Path)
		}
		return isAtRest(f) && slices.Equal(waiting, names) && len(d.resources()) == f.Files+len(names)
	})
}

func TestADraggedFileKeepsItsDocumentUntilItIsSavedInTheOtherFolder(t *testing.T) {
	rename := func(from, to *desk) { from.drag("story.md", to) }
	for how, c := range map[string]struct {
		drag   func(from, to *desk)
		shared bool
		end    client.Action
	}{
		"renamed":      {rename, false, client.MovedAway},
		"copied":       {func(from, to *desk) { to.save(files{"story.md": storyText}); from.remove("story.md") }, false, client.MovedAway},
		"same readers": {rename, true, client.MovedAway},
	} {
		t.Run(how, func(t *testing.T) {
			n, ann, bob, second := withSecond(t, files{"story.md": storyText, "deleted": "1"}, c.shared)
			story := ann.stat("story.md").Resource
			n.host.Stop()
			ann.Stop()
			c.drag(ann, second)
			ann.remove("deleted")
			ann.Start()
			for range 2 {
				second.awaitUnsaved(1)
				ann.awaitLeaving("story.md")
				ann.awaitFiles(files{})
				ann.restart()
			}
			n.host.Start()
			settle(files{}, ann, bob)
			settle(files{"story.md": storyText}, second)
			ann.awaitEnd(story, c.end)
		})
	}
}

func TestADraggedFileKeepsItsDocumentWhileTheOtherFolderHasYetToSendIt(t *testing.T) {
	tape := strings.Repeat("\x00the clerk speaks", 500_000)
	_, ann, bob, second := withSecond(t, files{"tape.wav": tape, "deleted": "1"}, false)
	old, sending := ann.stat("tape.wav").Resource, make(chan struct{})
	ann.Stop()
	ann.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpSend && name == "moved.wav" {
			select {
			case <-sending:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	check(t, os.Rename(ann.path("tape.wav"), second.path("moved.wav")))
	ann.remove("deleted")
	ann.Start()
	ann.awaitLeaving("tape.wav")
	ann.save(files{"tape.wav": "another tape", "later": "2"})
	bob.awaitFiles(files{"tape.wav": tape, "later": "2"})
	close(sending)
	settle(files{"tape.wav": "another tape", "later": "2"}, ann, bob)
	ann.awaitEnd(old, client.MovedAway)
	ann.wantVersions("tape.wav", 1)
}

func TestANewFileUnderADraggedFilesNameIsANewDocument(t *testing.T) {
	for _, text := range []string{tipText, storyText} {
		t.Run("", func(t *testing.T) {
			n, ann, bob, second := withSecond(t, files{"story.md": storyText}, false)
			old := ann.stat("story.md").Resource
			n.host.Stop()
			ann.drag("story.md", second)
			second.awaitUnsaved(1)
			ann.awaitLeaving("story.md")
			if ann.save(files{"story.md": text}); text == storyText {
				ann.awaitProblem(client.ProblemHeld, "story.md")
				ann.Running.Door.Hear = func(context.Context, vault.Scope) error { return nil } // as if the host had stopped just after the answer
				must(ann.AllowFile(t.Context(), ann.path("story.md")))
			}
			ann.awaitUnsaved(1)
			if ann.stat("story.md").Resource == old {
				t.Error("the name is still the old document's")
			}
			n.host.Start()
			ann.awaitEnd(old, client.MovedAway)
			settle(files{"story.md": text}, ann, bob)
			settle(files{"story.md": storyText}, second)
			ann.wantVersions("story.md", 1)
		})
	}
}

func TestEditsThatAreMadeWhileDraggedFilesWaitFollowEachItsOwn(t *testing.T) {
	const edited = "It rained.\n\nShips left.\n"
	n, ann, bob, second := withSecond(t, files{"a.md": storyText, "b.md": storyText, "c.md": storyText}, false)
	n.apart(map[*desk]func(*desk){bob: saving(files{"b.md": edited}), ann: func(d *desk) {
		for _, name := range []string{"a.md", "b.md", "c.md"} {
			d.drag(name, second)
		}
		d.Start()
		second.awaitUnsaved(3)
		d.awaitLeaving("a.md", "b.md", "c.md")
		d.Stop()
	}})
	settle(files{}, ann, bob)
	settle(files{"a.md": storyText, "b.md": edited, "c.md": storyText}, second)
}

func TestADraggedFileKeepsItsDocumentThoughTheOtherFolderHasItsBytesAlready(t *testing.T) {
	for how, c := range map[string]struct {
		drag func(from, to *desk)
		name string
	}{
		"dragged":             {func(from, to *desk) { from.drag("story.md", to) }, "story.md"},
		"dragged and renamed": {func(from, to *desk) { check(from.t, os.Rename(from.path("story.md"), to.path("new.md"))) }, "new.md"},
		"copied":              {func(from, to *desk) { to.save(files{"story.md": storyText}); from.remove("story.md") }, "story.md"},
	} {
		t.Run(how, func(t *testing.T) {
			const edited = "It rained.\n\nShips left.\n"
			n, ann, bob, second := withSecond(t, files{"twin.md": storyText, "story.md": storyText}, false)
			twin := ann.stat("twin.md").Resource
			ann.drag("twin.md", second)
			ann.awaitEnd(twin, client.MovedAway)
			settle(files{"story.md": storyText}, ann, bob)
			settle(files{"twin.md": storyText}, second)
			n.apart(map[*desk]func(*desk){bob: saving(files{"story.md": edited}), ann: func(d *desk) {
				c.drag(d, second)
				d.Start()
				second.awaitUnsaved(1)
				d.awaitLeaving("story.md")
				d.Stop()
			}})
			settle(files{}, ann, bob)
			settle(files{"twin.md": storyText, c.name: edited}, second)
		})
	}
}

func TestACopyWithinAFolderIsNoDragOfAnotherFoldersFileWithItsBytes(t *testing.T) {
	_, ann, bob, second := withSecond(t, files{}, true)
	second.save(files{"form.md": storyText})
	ann.AwaitText("news/second:form.md", storyText)
	settle(files{"form.md": storyText}, second)
	ann.save(files{"story.md": storyText})
	settle(files{"story.md": storyText}, ann, bob)
	story := ann.stat("story.md").Resource
	second.save(files{"copy.md": storyText})
	ann.AwaitText("news/second:copy.md", storyText)
	ann.remove("story.md")
	settle(files{}, ann, bob)
	if log := must(ann.Log(t.Context(), client.Doc{Scope: "news", Resource: story})); slices.ContainsFunc(log, func(v client.Version) bool { return v.Action == client.MovedAway }) {
		t.Errorf("the deletion was taken for a move: %+v", log)
	}
}

func TestAFileThatReachesANarrowerFolderJustAfterItsDeletionHasMoved(t *testing.T) {
	_, ann, bob, second := withSecond(t, files{"story.md": storyText}, false)
	story := ann.stat("story.md").Resource
	ann.remove("story.md")
	settle(files{}, ann, bob)
	second.save(files{"story.md": storyText})
	ann.awaitEnd(story, client.MovedAway)
}

func TestADraggedFileThatIsHeldKeepsItsDocument(t *testing.T) {
	tip := files{"tip.md": "From the clerk."}
	for how, c := range map[string]struct {
		then         func(wide, narrow *desk)
		wide, narrow files
	}{
		"allowed":      {func(wide, _ *desk) { wide.allow("tip.md") }, tip, files{}},
		"discarded":    {func(wide, _ *desk) { wide.discard("tip.md") }, files{}, tip},
		"dragged back": {func(wide, narrow *desk) { wide.drag("tip.md", narrow) }, files{}, tip},
		"deleted":      {func(wide, _ *desk) { wide.remove("tip.md") }, files{}, files{}},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob, narrow := withSecond(t, files{}, false)
			narrow.save(tip)
			ann.AwaitText("news/second:tip.md", tip["tip.md"])
			settle(tip, narrow)
			before := must(ann.List(t.Context(), "news/second", client.ListOptions{}))
			narrow.drag("tip.md", ann)
			for _, restart := range []bool{true, false} {
				ann.awaitHolds(holds{"tip.md": client.HoldReaders})
				narrow.awaitFolder("the document to stay", func(f client.Folder) bool { return isAtRest(f) && len(f.Problems) == 1 })
				if ann.AwaitText("news/second:tip.md", tip["tip.md"]); restart {
					ann.restart()
				}
			}
			c.then(ann, narrow)
			narrow.awaitFolder("the drag to end", func(f client.Folder) bool { return len(f.Problems) == 0 })
			settle(c.wide, ann, bob)
			settle(c.narrow, narrow)
			if after := must(ann.List(t.Context(), "news/second", client.ListOptions{})); len(after) != len(c.narrow) || len(after) > 0 && after[0].Version != before[0].Version {
				t.Errorf("the first place lists %+v", after)
			}
		})
	}
}

func TestADragToTheSameReadersUndoesNoCutAndNoDeletion(t *testing.T) {
	const named, cut = "We were told by Robin Example.\n", "We were told.\n"
	n, ann, bob, second := withSecond(t, files{"cut.md": named, "deleted.md": storyText}, true)
	n.apart(map[*desk]func(*desk){bob: func(d *desk) {
		d.save(files{"cut.md": cut})
		d.remove("deleted.md")
	}, ann: func(d *desk) {
		d.drag("cut.md", second)
		d.drag("deleted.md", second)
		d.Start()
		second.awaitUnsaved(2)
		d.awaitLeaving("cut.md", "deleted.md")
		d.Stop()
	}})
	settle(files{}, ann, bob)
	settle(files{"cut.md": cut}, second)
}

func TestAFileFromAnotherFolderIsHeldIfAColleagueDeletedItThere(t *testing.T) {
	_, ann, bob, second := withSecond(t, files{"kept.md": "It stays.", "deleted.md": storyText}, true)
	bob.remove("deleted.md")
	settle(files{"kept.md": "It stays."}, ann, bob)
	second.save(files{"kept.md": "It stays.", "deleted.md": storyText})
	second.awaitFolder("only the deleted text to be held", func(f client.Folder) bool {
		return f.Files == 1 && len(f.Problems) == 1 && f.Problems[0].Path == "deleted.md"
	})
}
