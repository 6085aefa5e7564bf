package peer_test

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// A dragged file names no origin, as the copy of another move does.
func TestALateDeletionReachesADraggedFileAndItsRival(t *testing.T) {
	const story, moved = "news:story.md", "news/legal:story.md"
	for _, first := range []string{"the drag", "the move"} {
		t.Run(first+" ends first", func(t *testing.T) {
			c := newColleagues(t)
			for group, mover := range map[string]*testnet.Peer{"news/desk": c.ben, "news/legal": c.cat} {
				must(c.ana.CreateGroup(t.Context(), group))(t)
				c.ana.Share(mover, group, client.Write)
				c.ana.Write(group+":welcome", "hello", client.Saved)
				mover.AwaitText(group+":welcome", "hello")
			}
			from, to := syncedFile(t, c.ben, "news", "story.md"), filepath.Join(filepath.Dir(syncedFile(t, c.ben, "news/desk", "welcome")), "story.md")
			original := located(t, c.ben, story)
			whileOffline(c.ana, func() { must(c.ana.Remove(t.Context(), testnet.Doc(story), local))(t) })
			whileOffline(c.cat, func() {
				_, _ = c.cat.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), client.WriteOptions{Wait: client.Local, Consent: agreed.Consent}) // It may be left open.
			})
			c.host.Stop()
			must(0, os.Rename(from, to))(t)
			until(t, "the drag to be a move", func() bool { return c.ben.Running.Documents.Moves().IsLeaving(original.Resource) })
			c.ben.Stop()
			c.host.Start()
			for before, p := range map[string][]*testnet.Peer{"the drag": {c.ben, c.cat}, "the move": {c.cat, c.ben}}[first] {
				p.Start()
				until(t, "the move to be over", func() bool { // One that the stop cut short is not open until the folder has begun it again.
					docs := p.Running.Documents
					return len(docs.Settler().EndsOf(original.Doc())) > before && !docs.Moves().IsLeaving(original.Resource)
				})
				p.AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
			}
			c.ben.Stop()
			c.cat.Stop()
			c.ana.Start()
			until(t, "her device to catch up", func() bool {
				return c.ana.Running.Documents.Node.SpaceFreshness(original.Scope.Space).State.Current()
			})
			c.awaitPaths(c.ana, "news/desk", "welcome")
			c.awaitPaths(c.ana, "news/legal", "welcome")
		})
	}
}
