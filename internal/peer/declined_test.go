package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADeclinedEditDoesNotReturnThroughALaterSaveThatClashes(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	text := func(first, last string) string { return first + "\n\nWorkers struck.\n\n" + last + "\n" }
	for _, p := range []*testnet.Peer{c.ana, c.ben, c.cat} { // or they would join the first two versions within seconds
		p.Stop()
		p.Config.NoSettling = true
		p.Start()
	}
	base := c.ana.Write("news:story.md", text("It rained.", "Ships waited."), client.Saved)
	c.ana.Write("news:story.md", text("It poured.", "Ships waited."), client.Saved)
	snowed := c.ana.Write("news:story.md", text("It snowed.", "Ships waited."), client.Saved)
	unwanted := must(c.ana.Put(ctx, doc, strings.NewReader(text("It rained.", "The minister took a bribe.")), client.WriteOptions{Base: base.Version, Fork: true}))(t)
	awaitFork := func(p *testnet.Peer) {
		testnet.Eventually(t, "both versions", func() error {
			if now, err := p.Stat(ctx, doc); err != nil || len(now.Concurrent) != 1 {
				return fmt.Errorf("%+v, %w", now, err)
			}
			return nil
		})
	}
	c.awaitVersion(c.ben, snowed.Version)
	awaitFork(c.ben)
	c.apart(func() {
		must(c.ana.Decline(ctx, doc, unwanted.Version, local))(t)
		c.ana.Write("news:story.md", text("It hailed.", "Ships waited."), client.Saved)
	}, func() {
		must(c.ben.Settle(ctx, doc, local))(t)
		c.ben.Write("news:story.md", text("It froze.", "The minister took a bribe."), client.Local)
	})
	awaitFork(c.ana)
	must(c.ana.Settle(ctx, doc, local))(t)
	c.ana.AwaitText("news:story.md", text("It hailed.", "Ships waited."))
}
