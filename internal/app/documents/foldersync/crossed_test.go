package foldersync_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

func TestTakingASaveBackUndoesNoCutThatHadNotSeenIt(t *testing.T) {
	const named = "\nThe ledger was kept by Marrow, and Quill had the key.\n"
	without := func(name string) string { return draft + strings.Replace(named, name, "a clerk", 1) }
	for name, cuts := range map[string][]string{"one cut": {"Marrow"}, "two, made apart": {"Marrow", "Quill"}} {
		t.Run(name, func(t *testing.T) {
			n := newNewsroom(t)
			ann, bob, doc := n.ann, n.member("Bob", client.Write, false), testnet.Doc("news:story.md")
			var base string
			for _, text := range []string{draft, draft + named} {
				base = bob.Write("news:story.md", text, client.Saved).Version
				settle(story(text), ann)
			}
			ann.save(story(draft))
			ann.awaitHolds(holds{"story.md": client.HoldSent})
			ann.awaitUnsaved(0)
			ann.Stop()
			for _, cut := range cuts {
				must(bob.Put(t.Context(), doc, strings.NewReader(without(cut)), client.WriteOptions{Base: base, Fork: true, Wait: client.Saved}))
			}
			last := must(bob.Put(t.Context(), testnet.Doc("news:last"), strings.NewReader("1"), client.WriteOptions{Wait: client.Saved}))
			ann.Start()
			ann.AwaitText("news:"+last.Path, "1")
			ann.AwaitStatus("her to catch up", func(s client.Status) bool { return s.Spaces[0].State == client.InSync })
			ann.awaitHolds(holds{"story.md": client.HoldSent})
			_, err := ann.DiscardFile(t.Context(), ann.path("story.md"))
			if len(cuts) == 1 {
				check(t, err)
				bob.AwaitText("news:story.md", without("Marrow"))
			} else if client.CodeOf(err) != client.CodeConflict {
				t.Errorf("the discard gave %v", err)
			}
		})
	}
}

func TestAStaleSaveBringsBackNothingThatWasErasedBeforeAMove(t *testing.T) {
	const there = "news/second:story.md"
	move := func(ann, _ *desk) {
		must(ann.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc(there), client.WriteOptions{Wait: client.Saved}))
	}
	for name, c := range map[string]struct {
		move  func(ann, second *desk)
		stale string
	}{
		"dragged": {func(ann, second *desk) { ann.drag("story.md", second) }, withName + oneMoreLine},
		"dragged, and read late": {func(ann, second *desk) {
			second.onIO(func(op foldersync.Op, name string) error {
				if op == foldersync.OpRead && name == "story.md" {
					return errors.New("the drive is slow")
				}
				return nil
			})
			ann.drag("story.md", second)
			ann.awaitProblem(client.ProblemUnsent, "story.md")
			second.onIO(nil)
		}, withName + oneMoreLine},
		"moved":                {move, withName + oneMoreLine},
		"moved, and rewritten": {move, strings.Replace(withName, "The source is", "We were told so by", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob, second := withSecond(t, story(withName), false)
			named := ann.stat("story.md").Version
			bob.save(story(withoutName))
			settle(story(withoutName), ann, bob)
			ann.erase("story.md", named)
			ann.awaitVersions("story.md", 1)
			c.move(ann, second)
			ann.AwaitText(there, withoutName)
			settle(files{}, ann, bob)
			settle(story(withoutName), second)
			second.save(story(c.stale))
			second.awaitHolds(holds{"story.md": client.HoldUndoing})

			// As without a move, one answer settles it for later saves.
			second.save(story(withoutName + oneMoreLine))
			testnet.Eventually(t, "the corrected save", func() error {
				_, _ = ann.AllowFile(t.Context(), second.path("story.md")) // It may not have been read yet.
				return hasText(ann, there, withoutName+oneMoreLine)
			})
			second.save(story(withoutName + oneMoreLine + tipText))
			ann.AwaitText(there, withoutName+oneMoreLine+tipText)
			second.save(story(withName + oneMoreLine + tipText))
			second.awaitHolds(holds{"story.md": client.HoldUndoing})
		})
	}
}

func hasText(d *desk, doc, want string) error {
	got, err := d.ReadAll(d.t.Context(), testnet.Doc(doc), "")
	if err == nil && string(got) != want {
		return fmt.Errorf("it has %q", got)
	}
	return err
}

func TestADragJustBeforeTheNewsOfARemovalUndoesNothing(t *testing.T) {
	for name, remove := range map[string]func(*desk){
		"deleted": func(d *desk) {
			must(d.Remove(t.Context(), testnet.Doc("news:story.md"), client.WriteOptions{Wait: client.Saved}))
		},
		"erased": func(d *desk) { d.erase("story.md", "") },
	} {
		t.Run(name, func(t *testing.T) {
			n, ann, _, second := withSecond(t, story(storyText), false)
			eve := n.member("Eve", client.Admin, false)
			eve.AwaitText("news:story.md", storyText)
			ann.Stop()
			remove(eve)
			eve.Write("news:later", "1", client.Saved)
			n.host.Stop()
			eve.Stop()
			ann.Start()
			ann.within(time.Millisecond, func() {
				ann.drag("story.md", second)
				second.awaitUnsaved(1)
				n.host.Start()
				ann.awaitFile("later", "1")
			})
			settle(files{}, second)
		})
	}
}

func TestRenamingADirectoryUndoesNoRenameOfItsFiles(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.member("Bob", client.Write, false)
	ann.save(files{"port/marrow.md": storyText, "port/ferry.md": tipText})
	bob.AwaitText("news:port/marrow.md", storyText)
	ann.awaitFileCount(2)
	ann.Stop()
	ann.rename("port", "harbour")
	must(bob.Move(t.Context(), testnet.Doc("news:port/marrow.md"), testnet.Doc("news:port/clerk.md"), client.WriteOptions{Wait: client.Saved}))
	ann.within(0, func() { ann.Start().AwaitText("news:port/clerk.md", storyText) })
	settle(files{"harbour/clerk.md": storyText, "harbour/ferry.md": tipText}, ann)
}

func TestAStaleSaveUndoesNoCutFromBeforeADragThatHasNoEnd(t *testing.T) {
	for name, erased := range map[string]bool{"cut": false, "erased": true} {
		t.Run("offline/"+name, func(t *testing.T) {
			n, ann, bob, second := withSecond(t, story(withName), false)
			named := ann.stat("story.md").Version
			bob.save(story(withoutName))
			if settle(story(withoutName), ann, bob); erased {
				ann.erase("story.md", named)
				ann.awaitVersions("story.md", 1)
			}
			n.host.Stop()
			ann.drag("story.md", second)
			second.awaitUnsaved(1)
			ann.restart()
			second.save(story(withName + oneMoreLine))
			second.awaitHolds(holds{"story.md": client.HoldUndoing})
		})
	}
	t.Run("to more readers", func(t *testing.T) {
		_, ann, _, narrow := withSecond(t, files{}, false)
		for _, text := range []string{withName, withoutName} {
			ann.Write("news/second:story.md", text, client.Saved)
			settle(story(text), narrow)
		}
		narrow.drag("story.md", ann)
		ann.awaitHolds(holds{"story.md": client.HoldReaders})
		ann.allow("story.md")
		ann.AwaitText("news:story.md", withoutName)
		narrow.awaitState(client.FolderInSync)
		ann.save(story(withName + oneMoreLine))
		ann.awaitHolds(holds{"story.md": client.HoldUndoing})
		ann.save(story(withoutName + oneMoreLine))
		ann.AwaitText("news:story.md", withoutName+oneMoreLine)
	})
}
