//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestAListingNamesADocumentThatIsOnlySetAside(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "The port paid.\n", client.Saved)
	deputy := n.hire(t, "Deputy", n.editor, "Courier", client.Write)
	deputy.AwaitText("Courier:draft.md", "The port paid.\n")
	n.reporter.Stop()
	deputy.Stop()
	must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Deputy", Scope: "Courier"}))(t)
	n.editor.Stop()
	n.host.Stop()
	deputy.Start().Write("Courier:interview.md", "She said so.\n", client.Local)
	n.host.Start()

	b := open(t, n.editor.Start())
	b.click("Courier")
	b.see("1 document by someone who was removed is set aside for review")
	b.click("interview.md")
	b.click("Accept this version")
	b.editorReads("She said so.\n")
}
