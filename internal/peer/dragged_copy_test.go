package peer_test

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARedactionReachesAFileThatWasEditedOnItsWayToASourcesSpace(t *testing.T) {
	const story, dragged = "news:story.md", "harbour:story.md"
	for _, way := range []string{"as a new file", "over another"} {
		t.Run(way, func(t *testing.T) {
			n := newColleagues(t)
			source, _ := admitSource(t, n.ana, "harbour")
			n.begin(tipNamed)
			n.ana.Write("harbour:notes.md", "Notes.", client.Saved)
			from, to := syncedFile(t, n.ana, "news", "story.md"), filepath.Join(filepath.Dir(syncedFile(t, n.ana, "harbour", "notes.md")), "story.md")
			if way == "over another" {
				must(0, os.WriteFile(to, []byte("To come."), 0o600))(t)
				source.AwaitText(dragged, "To come.")
			}
			whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
			must(0, os.Rename(from, to))(t)
			awaitFolderProblem(t, n.ana, client.ProblemHeld, "story.md")
			must(0, os.WriteFile(to, []byte(tipNamed+ownSentence), 0o600))(t)
			until(t, "the source to have it", func() bool {
				_, _ = n.ana.AllowFile(t.Context(), to) // The answer counts once the folder has seen the edit.
				text, _ := source.ReadAll(t.Context(), testnet.Doc(dragged), "")
				return string(text) == tipNamed+ownSentence
			})
			// This is answered once the folder has finished sending. Until then, any new document may be the copy.
			wantCode(t, errorOf(n.ana.AllowFile(t.Context(), to)), client.CodeNotFound)
			n.ana.Write("harbour:later.md", ownSentence+tipNamed, client.Replicated)
			n.ben.Start()
			n.awaitHeld(dragged, tipNamed+ownSentence)
			source.AwaitText("harbour:later.md", ownSentence+tipNamed)
		})
	}
}

func TestErasingTheTextThatWasDraggedAsksForItsOtherEnd(t *testing.T) {
	const story, dragged = "news/desk:tip.md", "wide:tip.md"
	for _, end := range []string{story, dragged} {
		t.Run(end, func(t *testing.T) {
			n := newColleagues(t)
			n.withDesk()
			n.withWide()
			original := n.ana.Write(story, tipNamed, client.Saved)
			from, to := syncedFile(t, n.ana, "news/desk", "tip.md"), filepath.Join(filepath.Dir(syncedFile(t, n.ana, "wide", "welcome")), "tip.md")
			must(0, os.Rename(from, to))(t)
			awaitFolderProblem(t, n.ana, client.ProblemHeld, "tip.md")
			must(n.ana.AllowFile(t.Context(), to))(t)
			n.cat.AwaitText(dragged, tipNamed)
			n.awaitPaths(n.ana, "news/desk", "plan.md")
			if end == story {
				must(n.ana.Erase(t.Context(), client.EraseRequest{Doc: client.Doc{Scope: "news/desk", Resource: original.Resource}, Version: original.Version}))(t)
				n.awaitUnerased(n.cat, dragged)
				return
			}
			first := n.stat(n.cat, dragged).Version
			n.cat.Write(dragged, tipCut, client.Saved)
			must(n.cat.Erase(t.Context(), eraseOf(dragged, first)))(t)
			n.awaitUnerased(n.ana, story)
		})
	}
}
