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

func TestTheHistoryInAnotherSpaceGoesThoughTheEraserHasGoneOffline(t *testing.T) {
	t.Parallel()
	hosts, ctx := testnet.Community(t, 4), t.Context()
	ana, ben := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ben", hosts...)
	laptop := linkedDevice(t, ana)
	newSpace(t, ana, "old", hosts[0])
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "new", NoHosts: true}))(t)
	ana.Share(ben, "old", client.Read)
	ana.Share(ben, "new", client.Write)
	old := ana.Write("old:tip.md", "Mara told us.", client.Replicated)
	ana.Write("old:tip.md", "Clean.", client.Replicated)
	must(ana.Move(ctx, testnet.Doc("old:tip.md"), testnet.Doc("new:tip.md"), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	reads := func() bool {
		_, err := ben.ReadAll(ctx, client.Doc{Scope: "old", Resource: old.Resource}, old.Version)
		return err == nil
	}
	laptop.AwaitText("new:tip.md", "Clean.")
	ben.AwaitText("new:tip.md", "Clean.")
	laptop.Stop() // The erasure waits for it.
	req := eraseOf("new:tip.md", "")
	req.NoWait = true
	must(ana.Erase(ctx, req))(t)
	ana.Write("new:after", "after", client.Saved)
	ana.Write("old:after", "after", client.Replicated)
	ana.Stop()
	until(t, "the history to be there still", reads)
	laptop.Start()
	until(t, "the history to go", func() bool { return !reads() })
}
