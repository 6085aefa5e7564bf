package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARedactionReachesADraggedFileThatCrossedAMove(t *testing.T) {
	const story, dragged, moved = "news:story.md", "news/desk:story.md", "news/legal:story.md"
	c := newColleagues(t)
	for group, mover := range map[string]*testnet.Peer{"news/desk": c.ben, "news/legal": c.cat} {
		must(c.ana.CreateGroup(t.Context(), group))(t)
		c.ana.Share(mover, group, client.Write)
		c.ana.Write(group+":welcome", "hello", client.Saved)
		mover.AwaitText(group+":welcome", "hello")
	}
	c.begin(tipNamed)
	from, to := syncedFile(t, c.ben, "news", "story.md"), filepath.Join(filepath.Dir(syncedFile(t, c.ben, "news/desk", "welcome")), "story.md")
	c.host.Stop()
	c.ana.Stop()
	c.cat.Stop()
	must(0, os.Rename(from, to))(t)
	original := located(t, c.ben, story).Resource
	until(t, "the drag to be a move", func() bool { return c.ben.Running.Documents.Moves().IsLeaving(original) })
	c.ben.Stop()
	c.host.Start()
	must(c.cat.Start().Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), agreed))(t)
	c.cat.Write(moved, tipCut, client.Saved)
	c.ben.Start()
	c.ana.Start()
	until(t, "the dragged file to lose the name", func() bool {
		text, _ := c.ana.ReadAll(t.Context(), testnet.Doc(dragged), "") // It may not have come yet.
		return slices.Contains([]string{tipBlanked, tipCut}, string(text))
	})
}
