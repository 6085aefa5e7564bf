package folder_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"harborline/client"
	"harborline/internal/app/folder"
	"harborline/tools/testnet"
)

// withClosed gives Ann a second folder, of a group that only she can read.
func withClosed(t *testing.T, start files) (n *newsroom, ann, bob, closed *desk) {
	n, ann, bob = pair(t, start)
	must(ann.CreateGroup(t.Context(), "news/closed"))
	closed = ann.beside("closed", "news/closed")
	closed.awaitUnsaved(0)
	return n, ann, bob, closed
}

func (d *desk) awaitMovedAway(name string) {
	d.t.Helper()
	testnet.Eventually(d.t, "the move to be final", func() error {
		log, err := d.Log(d.t.Context(), testnet.Doc("news:"+name))
		for _, v := range log {
			if v.Action == client.MovedAway {
				return nil
			}
		}
		return fmt.Errorf("%+v (%w)", log, err)
	})
}

func TestADraggedFileKeepsItsDocumentUntilItIsSavedInTheOtherFolder(t *testing.T) {
	for how, drag := range map[string]func(from, to *desk){
		"renamed": func(from, to *desk) { check(from.t, os.Rename(from.path("story.md"), to.path("story.md"))) },
		"copied":  func(from, to *desk) { to.save(files{"story.md": storyText}); from.remove("story.md") },
	} {
		t.Run(how, func(t *testing.T) {
			n, ann, bob, closed := withClosed(t, files{"story.md": storyText, "deleted": "1"})
			n.host.Stop()
			ann.Stop()
			drag(ann, closed)
			ann.remove("deleted")
			for range 2 { // A restart has nothing to forget.
				ann.Stop()
				ann.Start()
				ann.awaitProblem(client.ProblemUnsent, "story.md")
				closed.awaitUnsaved(1)
				if names := ann.resources(); len(names) != 1 || names["story.md"] == "" {
					t.Fatalf("the first place has %q", names)
				}
			}
			n.host.Start()
			settle(files{}, ann, bob)
			settle(files{"story.md": storyText}, closed)
			ann.awaitMovedAway("story.md")
		})
	}
}

func TestAnEditThatIsMadeWhileADraggedFileWaitsFollowsIt(t *testing.T) {
	const edited = "It rained.\n\nShips left.\n"
	_, ann, bob, closed := withClosed(t, files{"story.md": storyText})
	ann.Stop()
	check(t, os.Rename(ann.path("story.md"), closed.path("story.md")))
	bob.save(files{"story.md": edited})
	bob.AwaitText("news:story.md", edited)
	bob.awaitUnsaved(0)
	ann.Start()
	settle(files{}, ann, bob)
	settle(files{"story.md": edited}, closed)
}

func TestAnErasureWhileADraggedFileWaitsStopsNoFolder(t *testing.T) {
	_, ann, bob, closed := withClosed(t, files{"story.md": tipText})
	first := ann.stat("story.md").Version
	stalled := make(chan struct{})
	ann.onIO(func(op folder.Op, _ string) error {
		select {
		case <-stalled:
		default:
			if op == folder.OpSend {
				return errors.New("not yet")
			}
		}
		return nil
	})
	check(t, os.Rename(ann.path("story.md"), closed.path("story.md")))
	ann.awaitProblem(client.ProblemUnsent, "story.md")
	bob.save(files{"story.md": storyText})
	ann.AwaitText("news:story.md", storyText)
	ann.erase("story.md", first)
	close(stalled)
	settle(files{"story.md": storyText}, ann, bob)
}
