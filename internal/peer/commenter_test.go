package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// lawyer lets Lee comment on the space.
func (c *colleagues) lawyer() *testnet.Peer {
	lee := testnet.Device(c.T, "Lee", c.host)
	c.ana.Share(lee, "news", client.Commenter)
	lee.AwaitText(tip, tipText)
	lee.AwaitIntroduction(c.ben, "news")
	return lee
}

func TestACommenterCommentsAndChangesNothing(t *testing.T) {
	c, ctx, doc := newTip(t), t.Context(), testnet.Doc(tip)
	lee := c.lawyer()
	thread := c.comment(lee, "three times", "Can we prove it?")
	c.awaitThreads(c.ben, tip, "[three times] Can we prove it?")
	c.reply(c.ben, thread, "Yes.")
	c.awaitThreads(lee, tip, "[three times] Can we prove it? / Yes.")
	c.resolve(lee, thread)
	c.awaitThreads(c.ana, tip, "[three times] Can we prove it? / Yes., resolved")

	_, err := lee.Put(ctx, doc, strings.NewReader("mine"), client.WriteOptions{})
	wantCode(t, err, client.CodeForbidden)
	_, err = lee.Move(ctx, doc, testnet.Doc("news:other.md"), client.WriteOptions{})
	wantCode(t, err, client.CodeForbidden)
	_, err = lee.Remove(ctx, doc, client.WriteOptions{})
	wantCode(t, err, client.CodeForbidden)
}

func TestAWriterWhoIsMadeACommenterWhileAwayKeepsOnlyTheComment(t *testing.T) {
	c := newTip(t)
	c.apart(func() {
		must(c.ana.Grant(t.Context(), client.GrantRequest{Who: c.ben.Self.Card, Scope: "news", Level: client.Commenter}))(t)
	}, func() {
		c.comment(c.ben, "three times", "Source?")
		c.ben.Write(tip, "Too late.", client.Local)
	})
	c.awaitThreads(c.ana, tip, "[three times] Source?")
	c.ben.AwaitText(tip, tipText)
}
