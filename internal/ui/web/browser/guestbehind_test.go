//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAWriterSeesThatAGuestStillHasAnEarlierText(t *testing.T) {
	t.Parallel()
	const named, cut = "The port paid, says Ines Duarte.\n", "The port paid, says a clerk.\n"
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	n.editor.Write(draft, named, client.Saved)
	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(draft), Who: "Lawyer", Level: client.Read}))(t)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.see("Changes reach them only while an admin’s device is online")

	n.editor.Stop()
	n.reporter.Write(draft, cut, client.Saved)
	b.see("They still have an earlier text")
	n.editor.Start()
	b.see("Changes reach them only while an admin’s device is online")
}
