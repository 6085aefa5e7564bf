//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestOneDocumentIsSharedFromItsPage(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(t.Context(), "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(t.Context(), "Editor", n.editor.Self.Card))(t)
	n.editor.Write("Courier:draft.md", "The port paid.\n", client.Saved)
	a, b, guest := open(t, n.editor), open(t, n.reporter), open(t, lawyer)
	a.click("draft.md")
	b.click("draft.md")
	a.click("Share")
	a.set("who", "Lawyer")
	a.set("level", "Can edit")
	a.inspect("share-one")
	a.submit("Share")
	a.see("Their devices are being told")
	a.click("Done")
	b.see("Shared outside.", "can read and edit this document")
	b.seeNo(".banner", "Stop sharing")
	a.inspectWidths("shared-outside")

	guest.click("draft.md")
	guest.caretAfter("paid")
	guest.press(" twice")
	b.editorReads("The port paid twice.\n")
	b.caretAfter("twice.")
	b.press(" Why?")
	guest.editorReads("The port paid twice. Why?\n")
	guest.inspect("guest")

	a.click("Stop sharing")
	a.submit("Stop sharing")
	b.seeNo(".banner", "Shared outside")
}
