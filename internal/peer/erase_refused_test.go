package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARefusedErasureLeavesTheCommentsAndTheHistoryBeforeAMove(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("drafts")
	old := c.ben.Write("news/drafts:tip.md", "The long draft.", client.Saved)
	c.ben.Write("news/drafts:tip.md", "First.", client.Saved)
	must(c.ben.Move(ctx, testnet.Doc("news/drafts:tip.md"), testnet.Doc(tip), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	c.comment(c.ben, "First", "Checked.")
	c.awaitThreads(c.cat, tip, "[First] Checked.")
	c.apart(func() { c.cat.Write(tip, "First. Cat.", client.Replicated) }, func() {
		req := eraseOf(tip, "")
		req.NoWait = true
		must(c.ben.Erase(ctx, req))(t)
	})
	until(t, "the host to decide", func() bool {
		return !slices.ContainsFunc(must(c.ben.Erasures(ctx, "news"))(t), func(x client.ListedErasure) bool { return !x.Refused && !x.Confirmed })
	})
	for _, p := range []*testnet.Peer{c.ana, c.ben} {
		must(p.ReadAll(ctx, client.Doc{Scope: "news/drafts", Resource: old.Resource}, old.Version))(t)
		p.AwaitText(tip, "First. Cat.")
		c.awaitThreads(p, tip, "[First] Checked.")
	}
}
