//go:build browser

package browser

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADocumentIsSharedOnlyWithSomeoneWhoWasPickedAndItsLastDayIsShown(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(ctx, "Editor", n.editor.Self.Card))(t)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	a := open(t, n.editor)
	a.click("draft.md")
	a.click("Share")
	a.until(`() => document.querySelector('dialog select[name=who]')?.value === '' && !document.querySelector('dialog form').checkValidity()`)
	a.inspect("share-nobody")
	a.set("who", "Lawyer")
	a.set("last_day", "2099-01-31")
	a.submit("Share")
	a.click("Done")
	const lastDay = "until the end of January 31, 2099"
	a.seeIn(".banner", lastDay)

	desk := must(n.editor.CreateGroup(ctx, "Courier/desk"))(t)
	must(n.editor.Grant(ctx, client.GrantRequest{Group: desk.Scope, Scope: "Courier", Level: client.Read, Until: time.Date(2098, 3, 1, 0, 0, 0, 0, time.Local)}))(t)
	a.click("Who can see this")
	a.see("as a guest "+lastDay, "Their access lasts until the end of February 28, 2098")
	a.seeIn(".guests", lastDay)
	a.inspectWidths("last-days")

	guest := open(t, lawyer)
	guest.seeIn(".sidebar", "Shared: draft")
	guest.seeNo("body", "shared-")
	guest.inspect("guest-home")
}

func TestANewNameWithADotKeepsTheExtension(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:letter.pdf", "%PDF-1.4\n\x00", client.Saved)
	a := open(t, n.editor)
	a.click("letter.pdf")
	a.click("Rename or move")
	a.set("path", "Letter from J.Smith")
	a.submit("Save")
	a.seeIn("h1", "Letter from J.Smith.pdf")
}

func TestRestoringADeletedStorySaysWhatItIsCalledNow(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(draft, "The first story.\n", client.Saved)
	must(n.editor.Remove(t.Context(), testnet.Doc(draft), client.WriteOptions{}))(t)
	n.editor.Write("Courier:other.md", "The second story.\n", client.Saved)
	must(n.editor.Move(t.Context(), testnet.Doc("Courier:other.md"), testnet.Doc(draft), client.WriteOptions{}))(t)
	a := open(t, n.editor)
	a.click("Courier")
	a.click("Deleted")
	a.click("draft (deleted")
	a.see("Restore the document")
	a.inspect("deleted-history")
	a.click("Restore the document")
	a.seeIn(".toast", "since another document has its name now")
	a.editorReads("The first story.\n")
	if said := a.text(".toast"); strings.Contains(said, "replaced") {
		t.Errorf("it says %q", said)
	}
}

func TestAWriteThatAReaderHasIsNotSaidToBeOnOneDevice(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	reader := n.hire(t, "Reader", n.editor, "Courier", client.Read)
	n.reporter.Stop()
	n.host.Stop()
	n.editor.Write("Courier:tip.md", "A tip.\n", client.Local)
	reader.AwaitText("Courier:tip.md", "A tip.\n")
	a := open(t, n.editor)
	a.see("tip.md", "Not backed up yet")
	a.seeNo("body", "On this device only")
	a.inspect("not-backed-up")
}

func TestADialogClosesWhenItsSpaceIsLost(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.click("Rename or move")
	b.seeIn("dialog", "Courier")
	must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Reporter", Scope: "Courier"}))(t)
	b.see("You cannot open this")
	b.until(`() => !document.querySelector('dialog')`)
}

func TestBoldAndItalicAreTakenOffAgain(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	const text = "The port paid three times.\n"
	n.editor.Write(draft, text, client.Saved)
	a := open(t, n.editor)
	a.click("draft.md")
	a.selectText("three times", 0)
	for _, step := range [][2]string{{"Bold", "**"}, {"Italic", "***"}, {"Bold", "*"}, {"Italic", ""}} {
		a.click(step[0])
		a.editorReads("The port paid " + step[1] + "three times" + step[1] + ".\n")
	}
}

func TestTheJoinBoxSaysWhereAPublicLinkGoes(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	published := must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(draft)}))(t)
	b := open(t, n.reporter)
	b.click("Join with a link")
	b.set("link", published.Link)
	b.click("Join")
	b.seeIn("dialog", "a link to a public document, not to a space. Use “Follow a link”")
}

func TestAReloadAtTheRecoveryCodeKeepsTheInvitation(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	invitation := must(n.editor.Invite(t.Context(), client.InviteRequest{Scope: "Courier"}))(t).Link
	b, _ := newMachine(t).start("Newcomer")
	b.set("way_in", invitation)
	b.set("name", "Newcomer")
	b.click("Continue")
	b.see("Your recovery code")
	b.do(chromedp.Reload())
	b.seeIn("[name=way_in]", invitation)
}
