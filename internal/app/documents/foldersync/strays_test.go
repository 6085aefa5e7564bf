package foldersync_test

import (
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

func TestAFolderThatHasLostTrackBringsNothingBack(t *testing.T) {
	work := []string{"kept", "also kept", "deleted", "renamed", "erased", "redacted"}
	for how, loseTrack := range map[string]func(*newsroom, backup, *desk) *desk{
		"a backup with the marker": func(_ *newsroom, b backup, d *desk) *desk {
			b.putBack(d, true, append([]string{foldersync.MarkerName}, work...)...)
			return d
		},
		"a backup without the marker": func(_ *newsroom, b backup, d *desk) *desk {
			b.putBack(d, true, work...)
			return d
		},
		"a backup with new dates, while stopped": func(_ *newsroom, b backup, d *desk) *desk {
			d.Stop()
			b.putBack(d, false, append(slices.Clone(work), foldersync.MarkerName)...)
			d.Start()
			return d
		},
		"a lost index": func(_ *newsroom, b backup, d *desk) *desk {
			d.Wipe(foldersync.IndexDir)
			b.putBack(d, false, work...)
			d.Start()
			check(d.t, d.AcceptLoss(d.t.Context()))
			return d
		},
		"removing it and adding it again": func(_ *newsroom, b backup, d *desk) *desk {
			check(d.t, d.RemoveFolder(d.t.Context(), d.dir))
			b.putBack(d, false, work...)
			return d.add("news")
		},
		"a copy on another device": func(n *newsroom, b backup, _ *desk) *desk {
			d := n.member("Cy", client.Write, false)
			b.putBack(d, false, work...)
			return d.add("news")
		},
	} {
		t.Run(how, func(t *testing.T) {
			n, ann, bob := pair(t, files{"kept": "1", "also kept": "2", "deleted": "3", "renamed": "4", "erased": "the clerk", "redacted": "the judge"})
			old, named := bob.backUp(), ann.stat("redacted").Version
			ann.remove("deleted")
			ann.rename("renamed", "new name")
			ann.save(files{"redacted": "a source"})
			ann.erase("erased", "")
			want := files{"kept": "1", "also kept": "2", "new name": "4", "redacted": "a source"}
			settle(want, ann, bob)
			ann.erase("redacted", named)
			bob.awaitVersions("redacted", 1)

			d := loseTrack(n, old, bob)
			d.awaitProblem(client.ProblemHeld, "erased")
			d.awaitProblem(client.ProblemHeld, "redacted")
			d.Stop()
			d.Start()
			d.awaitProblem(client.ProblemHeld, "erased")
			want["later"] = "New work goes on."
			d.save(files{"later": want["later"]})
			settle(want, ann)
			ann.wantDocuments(append(slices.Collect(maps.Keys(want)), "deleted")...)

			must(d.AllowFile(t.Context(), d.path("erased")))
			ann.awaitFile("erased", "the clerk")
		})
	}
}

func TestOneErasedFileFromABackupIsHeld(t *testing.T) {
	_, ann, bob := pair(t, files{"memo.md": "the clerk"})
	old := bob.backUp()
	ann.erase("memo.md", "")
	settle(files{}, ann, bob)
	old.putBack(bob, true, "memo.md")
	bob.awaitProblem(client.ProblemHeld, "memo.md")
	bob.wantDocuments()
}

func TestTheFilesOfANewDirectoryWaitForOneAnswerIfSomethingWasErased(t *testing.T) {
	n, ann, _ := pair(t, files{"memo.md": "the clerk", "story.md": "A story."})
	ann.erase("memo.md", "")
	cy := n.member("Cy", client.Write, false)
	cy.save(files{"mine/notes.md": "Mine.", "mine/list.md": "Also mine.", "copy.md": "the clerk"})
	cy.add("news").awaitHolds(holds{"mine/notes.md": client.HoldUndoing, "mine/list.md": client.HoldUndoing, "copy.md": client.HoldUndoing})
	cy.allow("mine")
	cy.discard("copy.md")
	cy.save(files{"later.md": "New work goes on."})
	settle(files{"mine/notes.md": "Mine.", "mine/list.md": "Also mine.", "story.md": "A story.", "later.md": "New work goes on."}, cy, ann)
}

func TestACopyOfAFolderThatHasMovedBringsNothingBack(t *testing.T) {
	start := files{"port/tip.md": "the clerk", "port/story.md": "A story."}
	_, ann, _ := pair(t, start)
	must(ann.CreateGroup(t.Context(), "news/second"))
	must(ann.Remove(t.Context(), testnet.Doc("news:port/tip.md"), client.WriteOptions{}))
	must(ann.Move(t.Context(), testnet.Doc("news:port/story.md"), testnet.Doc("news/second:port/story.md"), client.WriteOptions{}))
	second := *ann
	second.dir += "-copy"
	second.save(start)
	second.add("news/second").awaitHolds(holds{"port/tip.md": client.HoldUndoing})
}

func TestAFolderWithAFailedFileIsNotInSync(t *testing.T) {
	_, ann, bob := pair(t, files{"a": "1"})
	bob.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpWrite && name == "b" {
			return syscall.EIO
		}
		return nil
	})
	ann.save(files{"b": "2"})
	bob.awaitProblem(client.ProblemError, "b")
	bob.awaitState(client.FolderIncomplete)
	bob.onIO(nil)
	settle(files{"a": "1", "b": "2"}, ann, bob)
}

func TestAnImportedDirectoryThatBecomesAFolderBringsNothingErasedBack(t *testing.T) {
	const tip = "Robin told us."
	n, ctx := newNewsroom(t), t.Context()
	bob := n.member("Bob", client.Write, false)
	bob.save(files{"tip": tip, "new": "Never sent."})
	must(bob.Import(ctx, "news", func(yield func(client.File, error) bool) {
		yield(client.File{Path: "tip", Time: must(os.Stat(bob.path("tip"))).ModTime(), Size: int64(len(tip)), Content: strings.NewReader(tip)}, nil)
	}, client.WriteOptions{}))
	must(bob.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("news:tip")}))
	bob.add("news").awaitHolds(holds{"tip": client.HoldUndoing, "new": client.HoldUndoing})
	bob.allow("new")
	n.ann.awaitFiles(files{"new": "Never sent."})
}
