//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/internal/testnet"
)

func TestPublishFollowAndWithdraw(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:drafts/dredging.md", story, client.Saved)
	n.editor.Write("Courier:memo.pdf", "%PDF-1.4\ncut short", client.Saved)
	a, b := open(t, n.editor), open(t, testnet.Device(t, "Reader"))
	a.click("memo.pdf")
	a.click("Publish")
	a.seeIn("dialog", "Could not be checked")
	a.click("Publish")
	a.inspect("publish")
	a.submit("Cancel")
	if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) > 0 {
		t.Fatalf("published without consent: %+v", got)
	}

	a.click("Recent")
	a.click("dredging.md")
	a.caretAfter("with the auditor\n")
	a.press("Last words.")
	a.click("Publish")
	a.submit("Publish")
	a.seeIn("dialog", "The link to dredging.md")
	link := a.text("dialog .copy input")
	a.submit("Done")
	a.click("Published")
	a.see("Replicated")
	a.inspect("published")
	a.click("dredging.md")
	a.see("Read only")

	b.click("Published")
	b.click("Follow a link")
	b.set("link", link)
	b.submit("Follow")
	b.click("Download dredging.md")
	b.downloaded("dredging.md", story+"Last words.")

	a.click("Published")
	a.click("Withdraw dredging.md")
	a.submit("Withdraw")
	b.see("Withdrawn by its publisher")
	b.click("Stop following")
	b.seeNo("main", "Following")
}
