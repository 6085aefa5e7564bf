//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
)

func TestOfflinePagesSayAsOfWhenAndShowAPendingRemoval(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(draft, story, client.Saved)
	b := open(t, n.editor)
	b.click("Courier")
	b.see("Up to date")
	n.reporter.Stop()
	n.host.Stop()
	b.see("Offline · as of today")
	b.click("draft.md")
	b.see("Offline, as of today")
	b.press("k", chromedp.ModifierCtrl)
	b.press("dredge")
	b.see("draft.md", "Newer changes may be missing from Courier (offline, as of today")

	if _, err := n.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Reporter", Scope: "Courier"}); err != nil && client.CodeOf(err) != client.CodeTimeout {
		t.Fatal(err)
	}
	b.do(chromedp.Reload())
	b.see("Pending in Courier: 1 removal.")
	b.click("Recent")
	b.see("Newer changes may be missing")
	b.inspect("pending")
	b.click("draft.md")
	b.resize(380, 740)
	b.see("Offline, as of today", "Pending in Courier")
	b.inspect("phone-pending")
	n.host.Start()
	b.seeNo("body", "Pending in")
	b.seeNo("body", "as of")
}
