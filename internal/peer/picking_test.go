package peer_test

import (
	"errors"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// withClosedGroup has Ana put Zed in a group that is closed to Ben and Cat, and whose members read the space.
func (c *colleagues) withClosedGroup() (zed *testnet.Peer) {
	zed = testnet.Device(c.T, "Zed", c.host)
	must(c.ana.CreateGroup(c.Context(), "news/secret"))(c.T)
	c.ana.Share(zed, "news/secret", client.Read)
	must(c.ana.Grant(c.Context(), client.GrantRequest{Group: "news/secret", Scope: "news", Level: client.Read}))(c.T)
	zed.AwaitText(tip, tipText)
	c.rewrite(c.ana, tipText+"\n") // All now have those records.
	return zed
}

func TestAMemberIsGrantedMoreByAShortIDAndNeverByTheirOwnName(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	zed := c.withClosedGroup()
	short := func(p *testnet.Peer) string { return client.Names(nil).Of(p.Self.Person) }
	c.ana.Write("news/secret:plan.md", "Plan", client.Saved)

	_, err := c.ben.Grant(ctx, client.GrantRequest{Who: short(zed), Scope: "news", Level: client.Read})
	wantCode(t, err, client.CodeNotFound)
	_, err = c.ana.Grant(ctx, client.GrantRequest{Who: "Ben", Scope: "news/secret", Level: client.Read})
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || !strings.Contains(refusal.Hint, short(c.ben)) {
		t.Errorf("a grant to a name that a member chose: %v", err)
	}

	granted := must(c.ana.Grant(ctx, client.GrantRequest{Who: short(c.ben), Scope: "news/secret", Level: client.Read}))(t)
	c.ben.AwaitText(granted.Scope+":plan.md", "Plan")
	shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc("news/secret:plan.md"), Who: short(c.cat), Level: client.Commenter}))(t)
	c.cat.AwaitText(shared.Group+":plan.md", "Plan")
}
