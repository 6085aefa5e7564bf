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
	b.see("1 document from a device that had lost access is set aside for review")
	b.click("interview.md")
	b.click("Accept this version")
	b.editorReads("She said so.\n")
}

func TestADisputedDocumentShowsNoTextUntilSomeoneChooses(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "Jo said so.\n", client.Saved)
	deputy := n.hire(t, "Deputy", n.editor, "Courier", client.Write)
	intern := n.hire(t, "Intern", n.editor, "Courier", client.Write)
	deputy.AwaitText("Courier:draft.md", "Jo said so.\n")
	intern.AwaitText("Courier:draft.md", "Jo said so.\n")
	n.editor.Write("Courier:calls/monday.md", "Jo rang.\n", client.Saved)
	deputy.AwaitText("Courier:calls/monday.md", "Jo rang.\n")
	intern.AwaitText("Courier:calls/monday.md", "Jo rang.\n")
	deputy.AwaitIntroduction(intern, "Courier")
	intern.AwaitIntroduction(deputy, "Courier")
	n.reporter.Stop()
	n.editor.Stop()
	n.host.Stop()
	deputy.Write("Courier:draft.md", "A clerk said so.\n", client.Saved)
	deputy.Write("Courier:calls/monday.md", "A clerk rang.\n", client.Saved)
	deputy.Stop()
	intern.Stop()
	n.host.Start()
	n.editor.Start()
	for _, who := range []string{"Intern", "Deputy"} {
		must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: who, Scope: "Courier"}))(t)
	}
	intern.Start()

	b := open(t, n.editor)
	b.click("Courier")
	b.click("calls")
	b.see("monday.md")
	b.see("Disputed")
	b.click("Download folder")
	b.see("of calls/monday.md is disputed")
	call := client.Doc{Scope: "Courier", Path: "calls/monday.md"}
	must(n.editor.Decline(t.Context(), call, must(n.editor.Stat(t.Context(), call))(t).Disputed[0], client.WriteOptions{}))(t)
	b.click("Courier")
	b.see("Disputed")
	b.click("draft.md")
	b.see("There is no current text")
	b.click("Inbox")
	b.click("Read the change")
	b.click("Accept this version")
	b.editorReads("A clerk said so.\n")
}
