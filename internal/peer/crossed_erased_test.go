package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// Who reads the new place does not depend on what is left of the story there.
func TestAnEditThatCrossedAMoveOutlastsAnErasureAtTheNewPlace(t *testing.T) {
	for _, erased := range []string{"the only version", "the first version"} {
		testnet.RunVirtual(t, erased, func(t *testing.T) {
			c, ctx, there := colleaguesIn(t), t.Context(), testnet.Doc(movedStory)
			dan := testnet.Device(t, "Dan", c.host)
			c.begin(sourcedStory)
			c.withProbe(c.cat, client.Write)
			c.ana.Share(dan, "news", client.Read)
			time.Sleep(time.Minute)
			const added = sourcedStory + "\nThe invoices came from Petrov.\n"
			var edit client.Written
			whileOffline(c.ben, func() { edit = c.ben.Write("news:story.md", added, client.Local) })
			copied := must(c.ana.Move(ctx, testnet.Doc("news:story.md"), there, client.WriteOptions{}))(t)
			if c.cat.AwaitText(movedStory, sourcedStory); erased == "the first version" {
				c.cat.Write(movedStory, "Another text.\n", client.Replicated)
				c.ana.AwaitText(movedStory, "Another text.\n")
			}
			must(c.ana.Erase(ctx, eraseOf(movedStory, copied.Version)))(t)
			c.ben.Start()
			time.Sleep(2 * time.Minute)

			for _, p := range []*testnet.Peer{c.ana, c.ben, c.cat} {
				if got, err := p.ReadAll(ctx, c.oldPlace(), edit.Version); string(got) != added {
					t.Errorf("%s reads %q: %v", p.Self.Name, got, err)
				}
			}
			if got := wordsFor(t, dan, "news"); strings.Contains(got, "Petrov") || !strings.Contains(got, sourcedStory) {
				t.Errorf("a reader of the old place gets:\n%s", got)
			}
		})
	}
}
