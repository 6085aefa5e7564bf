//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestASpaceIsKeptOffThisDeviceAndComesBack(t *testing.T) {
	t.Parallel()
	n, m := newNewsroom(t), newMachine(t)
	n.editor.Write(commented, story, client.Saved)
	b, _ := m.start("Traveller")
	b.set("way_in", must(n.editor.Invite(t.Context(), client.InviteRequest{Scope: "Courier"}))(t).Link)
	b.set("name", "Traveller")
	b.click("Continue")
	code := b.keepRecoveryCode()
	b.see("dredging.md")
	b.until(`async () => (await import('/store.js')).store.spaces.every((s) => s.state === 'in sync' && !s.unsaved)`)

	b.click("Settings")
	b.click("Keep a space off this device")
	b.inspectWidths("keep-off")
	b.submit("Continue")
	b.see("Take Courier off this device?")
	b.submit("Take it off")
	b.see("Check before you travel")
	b.submit("Done")
	b.seeNo(".sidebar", "Courier")
	b.click("Recent")
	b.seeNo("main", "dredging.md")
	if _, err := m.client().List(t.Context(), "Courier", client.ListOptions{}); err == nil {
		t.Fatal("the device still lists the space")
	}

	b.click("Settings")
	b.inspectWidths("devices-kept-off")
	b.click("Get spaces back")
	b.set("recovery", code)
	b.submit("Take a new key")
	b.see("Found 1 space")
	b.submit("Done")
	b.see("Now retire the old key")
	b.submit("Done")
	b.click("Recent")
	b.click("dredging.md")
	b.editorReads(story)
}
