package foldersync_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAHeldFileKeepsItsDocumentWhenItIsHeldForAnotherReason(t *testing.T) {
	const there, text = "news/second:story.md", draft + denial
	_, ann, bob, second := withSecond(t, story(draft), false)
	bob.save(story(text))
	settle(story(text), ann, bob)
	ann.replace("story.md", "Breaking.\n\n"+draft)
	ann.awaitOnlyHeld("story.md")
	moved := must(ann.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc(there), client.WriteOptions{Wait: client.Saved}))
	settle(story(text), second)
	check(t, os.Rename(second.path("story.md"), ann.path("back.md")))
	ann.awaitHolds(holds{"story.md": client.HoldUndoing, "back.md": client.HoldReaders})
	second.awaitProblem(client.ProblemUnsent, "story.md")

	// With the stale save gone, the other file is taken for that of the document which has moved away.
	ann.Stop()
	ann.remove("story.md")
	ann.Start()
	ann.awaitFolder("the other reason", func(f client.Folder) bool {
		return slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool {
			return p.Path == "back.md" && strings.Contains(p.Message, "has been moved to another scope")
		})
	})
	ann.Stop()
	ann.replace("back.md", text+oneMoreLine)
	ann.Start()
	ann.awaitOnlyHeld("back.md")
	check(t, os.Rename(ann.path("back.md"), second.path("story.md")))
	ann.AwaitText(there, text+oneMoreLine)
	if now := must(ann.Stat(t.Context(), testnet.Doc(there))); now.Resource != moved.Resource {
		t.Error("it has become another document")
	}
}
