package peer_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADragThatCrossedAMoveAndARedactionIsCalledOff(t *testing.T) {
	const story, moved = "news:story.md", "news/legal:story.md"
	c := newColleagues(t)
	c.withMovers()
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
	awaitProblem(c.ben, `your move of "story.md"`)
	c.awaitStories(c.ana, stories{moved: tipCut})
	until(t, "the dragged file to go", func() bool { return errors.Is(errorOf(os.Stat(to)), fs.ErrNotExist) })
}
