//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnOpenReviewDoesNotRenewAShareThatHasEnded(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(commented)
	guest := testnet.Device(t, "Guest", n.host)
	n.editor.Write(commented, story, client.Saved)
	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: doc, Who: guest.Self.Card, Level: client.Read}))(t)
	n.editor.Write(commented, story+"\n<!-- ask Marabel -->\n", client.Saved)
	b := open(t, n.editor)
	b.click("dredging.md")
	b.click("Review")
	b.seeIn("dialog", "Marabel")
	must(n.editor.Unshare(ctx, client.UnshareRequest{Doc: doc, Who: guest.Self.Person}))(t)
	b.click("Go ahead")
	b.seeIn("dialog", "ended or changed")
	if shares := must(n.editor.Shares(ctx, doc))(t); len(shares) > 0 {
		t.Errorf("it is shared: %+v", shares)
	}
}

func TestAnOpenDialogMakesNoOwnerOfSomeoneWhoHasBeenRemoved(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.AwaitIntroduction(n.reporter, "Courier")
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Owners")
	b.click("Add an owner")
	b.set("who", "Reporter")
	b.submit("Continue")
	b.seeIn("dialog", "Recovery code")
	must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: n.reporter.Self.Person, Scope: "Courier"}))(t)
	b.click("Go ahead")
	b.seeIn("dialog", "have changed since you were asked")
}
