//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAGuestsOpenTabLosesANameWhileTheRedactionIsHeldBack(t *testing.T) {
	t.Parallel()
	const plain, named = "The port paid.\n", "The port paid, says Ines Duarte.\n"
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(ctx, "Editor", n.editor.Self.Card))(t)
	n.editor.Write(draft, plain, client.Saved)
	n.editor.Write(draft, named, client.Saved)
	share := client.ShareRequest{Doc: testnet.Doc(draft), Who: "Lawyer", Level: client.Write}
	must(n.editor.ShareDocument(ctx, share))(t)
	guest := open(t, lawyer)
	guest.click("draft.md")
	guest.editorReads(named)

	n.editor.Write(draft, plain, client.Saved) // It repeats a draft from before the share.
	guest.see("The new text has not been sent to you yet")
	guest.seeNo("body", "Ines")
	guest.seeNo("body", "was deleted")
	guest.inspectWidths("guest-held")

	share.Confirmed = true
	must(n.editor.ShareDocument(ctx, share))(t)
	guest.editorReads(plain)
	guest.caretAfter("paid")
	guest.press(" twice")
	n.editor.AwaitText(draft, "The port paid twice.\n")
	guest.click("History")
	guest.see("As a guest you have the current text")
	guest.until(`() => document.querySelectorAll('.versions li').length === 1`)
	guest.seeIn(".change", "The port paid twice.")
	guest.seeNo("body", "Ines")
	guest.inspect("guest-history")
}
