//go:build browser

package browser

import (
	"fmt"
	"sync"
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

func TestTheTeamSeesOneDocumentAndBothSidesAreCounted(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(ctx, "Editor", n.editor.Self.Card))(t)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	shared := must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(draft), Who: "Lawyer", Level: client.Write}))(t)
	a, b, guest := open(t, n.editor), open(t, n.reporter), open(t, lawyer)

	guest.click("draft.md")
	guest.see("Shared with you.")
	guest.caretAfter("paid")
	guest.press(" twice")
	n.editor.AwaitText(draft, "The port paid twice.\n")
	guest.click("Comments")
	guest.click("Add a comment")
	guest.see("The team’s admins see it.")
	guest.press("Twice?")
	guest.submit("Comment")
	guest.seeIn(".thread", "Twice?")
	guest.inspect("guest-comments")
	guest.click("Who can see this")
	guest.see("3 people can read", "other guests")
	guest.seeIn(".graph", "Unnamed person")
	guest.inspect("guest-readers")

	a.until(`() => document.querySelectorAll('main a.row').length === 1`)
	a.seeNo("body", "shared-")
	for _, team := range []*tab{b, a} {
		team.click("draft.md")
		team.see("Shared outside.")
		team.click("Who can see this")
		team.see("3 people can read this document", "Has been given this document as a guest.")
		team.seeNo("body", "shared-")
	}
	a.seeIn(".guests", "Can edit in Courier / draft.md")
	a.inspectWidths("team-readers")

	// An address of the copy that was kept from before says what it is.
	copied := must(n.editor.Stat(ctx, testnet.Doc(shared.Group+":draft.md")))(t)
	a.until(`address => Boolean(location.hash = address)`, "#/doc/"+copied.Scope+"/"+copied.Resource)
	a.see("This is a guest’s copy.", "Answer the guest’s comments on the team’s document")
	a.click("Open the team’s document")
	a.see("Shared outside.", "Twice?", "who sees every reply here")
}

func TestAGuestAndAColleagueTypeAtOnePoint(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(ctx, "Editor", n.editor.Self.Card))(t)
	n.editor.Write(draft, "Lead. End.\n", client.Saved)
	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(draft), Who: "Lawyer", Level: client.Write}))(t)
	pages, runs := []*tab{open(t, lawyer), open(t, n.reporter)}, make([]string, 2)
	for _, page := range pages {
		page.click("draft.md")
		page.caretAfter("Lead. ")
	}
	for _, phrases := range [][]string{{"The mayor said no, and the ma", "The union will strike, as the un"}, {"yor said it twice. ", "ion has said. "}, {"Nobody asked why. ", "Any day now. "}} {
		var typing sync.WaitGroup
		for i, page := range pages {
			runs[i] += phrases[i]
			typing.Go(func() { page.write(phrases[i]) })
		}
		typing.Wait()
		testnet.Eventually(t, "both screens to have all that was typed", func() error {
			if his, hers := pages[0].editorText(), pages[1].editorText(); his != hers || len(his) < len("Lead. End.\n"+runs[0]+runs[1]) {
				return fmt.Errorf("they have %q and %q", his, hers)
			}
			return nil
		})
		wantRuns(t, pages[0].editorText(), "Lead. ", "End.\n", runs...)
	}
	n.wantNoCopy(t)
}
