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
			// Until the erasure the two sides clash and cut nothing, so that no device joins them first.
			waited := func(how string) string { return strings.Replace(draft, "waited", "waited "+how, 1) }
			writer.Write("news:story.md", waited("outside"), client.Saved)
			writer.Write("news:story.md", waited("outside today"), client.Saved)
			c.ben.AwaitText("news:story.md", waited("outside today"))
			fork := func(base, text string) string {
				return must(c.ben.Put(ctx, doc, strings.NewReader(text), client.WriteOptions{Base: base, Fork: true}))(t).Version
			}
			hidden := fork(c.story.Version, waited("again"))
			c.awaitVersion(c.ana, hidden)
			c.ana.AwaitText("news:story.md", waited("outside today"))
			at := located(t, c.ana, "news:story.md")
			must(0, c.ana.Running.Documents.Settler().Merge(ctx, at.Scope, at.Resource))(t) // as any device may by now
			must(c.ana.Erase(ctx, eraseOf("news:story.md", c.story.Version)))(t)
			until(t, "every device to erase it", func() bool { return len(must(c.ana.Erasures(ctx, "news"))(t)[0].Pending) == 0 })
			writer.Write("news:story.md", anasEdit, client.Saved)
			c.ana.Stop()
			c.ana.Start().AwaitText("news:story.md", anasEdit)
			time.Sleep(6 * time.Second) // longer than any device's turn to join
			c.awaitPaths(c.ana, "news", "story.md")
			c.awaitVersion(c.ana, hidden)
			if cutter != "Ana" {
				return
			}

			// Once his side would be current, hers keeps the name, and asks about the word that he has cut.
			fork(fork(fork(hidden, bensEdit), bensEdit+"More.\n"), bensEdit+"More. Most.\n")
			until(t, "a conflict copy", func() bool {
				listed, err := c.cat.List(ctx, "news", client.ListOptions{})
				return err == nil && len(listed) == 2
			})
			c.wantAskedWithoutBase(anasEdit, "waited")
		})
	}
}
