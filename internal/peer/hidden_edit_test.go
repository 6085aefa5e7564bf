package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// Ben's put lies behind a longer history when Ana erases the version that both were made from.
func TestErasingTheBaseOfAHiddenPutLeavesItHiddenThroughARestart(t *testing.T) {
	for _, cutter := range []string{"Ana", "Cat"} {
		t.Run(cutter, func(t *testing.T) {
			c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
			writer := map[string]*testnet.Peer{"Ana": c.ana, "Cat": c.cat}[cutter]
			writer.Write("news:story.md", "The port was let.\n", client.Saved)
			writer.Write("news:story.md", anasEdit, client.Saved)
			c.ben.AwaitText("news:story.md", anasEdit)
			fork := func(base, text string) string {
				return must(c.ben.Put(ctx, doc, strings.NewReader(text), client.WriteOptions{Base: base, Fork: true}))(t).Version
			}
			hidden := fork(c.story.Version, bensEdit)
			c.awaitVersion(c.ana, hidden)
			c.ana.AwaitText("news:story.md", anasEdit)
			must(c.ana.Erase(ctx, eraseOf("news:story.md", c.story.Version)))(t)
			c.ana.Stop()
			c.ana.Start().AwaitText("news:story.md", anasEdit)
			time.Sleep(6 * time.Second) // longer than any device's turn to join
			c.awaitPaths(c.ana, "news", "story.md")
			c.awaitVersion(c.ana, hidden)
			if cutter != "Ana" {
				return
			}

			// Once his side would be current, hers keeps the name.
			fork(fork(hidden, bensEdit+"More.\n"), bensEdit+"More. Most.\n")
			until(t, "a conflict copy", func() bool {
				listed, err := c.cat.List(ctx, "news", client.ListOptions{})
				return err == nil && len(listed) == 2
			})
			c.cat.AwaitText("news:story.md", anasEdit)
		})
	}
}
