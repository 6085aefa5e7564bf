package peer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// Which head comes first depends on the versions' IDs, so there are several stories.
func TestANewcomerListsASpaceInWhichTwoEditsCrossedAnErasure(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	ada, eve, dan := testnet.Device(t, "Ada", n.host), testnet.Device(t, "Eve", n.host), testnet.Device(t, "Dan", n.host)
	n.ana.Share(ada, "news", client.Admin)
	n.ana.Write("news:note", "A note.", client.Saved)
	must(n.ana.Remove(ctx, testnet.Doc("news:note"), client.WriteOptions{}))(t)
	first := map[string]string{}
	for i := range 6 {
		doc := fmt.Sprintf("news:%d.md", i)
		first[doc] = n.ana.Write(doc, draft, client.Replicated).Version
		for _, p := range []*testnet.Peer{ada, n.ben, n.cat} {
			p.AwaitText(doc, draft)
		}
	}
	offline := func(p *testnet.Peer, work func(doc string)) {
		whileOffline(p, func() {
			for doc := range first {
				work(doc)
			}
		})
	}
	offline(n.ben, func(doc string) { n.ben.Write(doc, bensEdit, client.Local) })
	offline(n.cat, func(doc string) { n.cat.Write(doc, anasEdit, client.Local) })
	offline(ada, func(doc string) {
		_, _ = ada.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(doc), Version: first[doc], Waiting: client.Waiting{Timeout: client.Duration(time.Millisecond)}}) // It is pending.
	})
	n.cat.Start()
	for doc := range first {
		n.ana.AwaitText(doc, anasEdit)
	}
	n.ana.Share(eve, "news", client.Write)
	for doc := range first {
		eve.AwaitText(doc, anasEdit)
	}
	ada.Start()
	n.awaitReview(n.ana, len(first))
	n.ben.Start()
	n.awaitReview(n.ana, 2*len(first))

	n.ana.Share(dan, "news", client.Write)
	n.awaitPaths(dan, "news", "story.md")
	// Eve can open only one of each story's edits, and says so too.
	in := must(eve.Running.Names.Scope("news"))(t)
	until(t, "Eve to hear of Dan", func() bool { return len(must(eve.Who(ctx, "news"))(t)) == len(must(n.ana.Who(ctx, "news"))(t)) })
	until(t, "her list of keys", func() bool { return eve.Running.Documents.Vault.TakeInventory(ctx, in, [32]byte{}, true) == nil })
	notes := len(eve.Running.Documents.Node.Reader.Items(in.Space, in.ID, item.Note))
	until(t, "that to reach Dan", func() bool { return len(dan.Running.Documents.Node.Reader.Items(in.Space, in.ID, item.Note)) >= notes })
	dan.Running.Documents.Node.AwaitObserver(ctx)
	n.awaitPaths(dan, "news", "story.md")
}
