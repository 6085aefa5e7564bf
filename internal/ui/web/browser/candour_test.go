//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARemovedPersonIsToldSo(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	leaver := testnet.Device(t, "Leaver", n.host)
	link := must(n.editor.Invite(ctx, client.InviteRequest{Scope: "Courier"}))(t).Link
	must(leaver.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	b := open(t, leaver)
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: leaver.Self.Person, Scope: "Courier"}))(t)
	b.see("has ended, so its documents are gone")
	b.click("Dismiss")
	b.seeNo("main", "has ended")
	b.click("Contacts")
	b.see("Joined")
	b.seeNo("main", "Can edit")
	b.inspect("contacts-after-removal")
}

func TestTheEndOfAShareIsToldTruly(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(draft)
	lawyer, shared := withLawyer(t, n)
	theirs := shared.Group + ":draft.md"
	lawyer.AwaitText(theirs, "The port paid.\n")
	must(lawyer.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(theirs), Text: "Risky."}))(t)
	b := open(t, n.editor)
	b.click("draft.md")
	b.see("who sees every reply")

	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: doc, Who: "Lawyer", Level: client.Read}))(t)
	b.click("Courier")
	b.click("Access log")
	b.seeIn("main .rows li:first-child", "This still stood")

	b.click("Recent")
	b.click("draft.md")
	b.click("Stop sharing")
	b.submit("Stop sharing")
	b.seeIn(".thread", "whose share has ended")
}

func TestFormattingMakesSoundMarkdown(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t)
	p.Write("Leak:draft.md", "# Title\n\nThe port paid.\n\n- twice over\n", client.Local)
	b.click("draft.md")
	b.selectText(" paid.\n\n- twice ", 0)
	b.click("Bold")
	b.caretAfter("Title")
	b.click("Heading")
	b.editorReads("## Title\n\nThe port **paid.**\n\n- **twice** over\n")
}

func TestAMoveOrADeletionSaysWhatItEnds(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	withLawyer(t, n)
	must(n.editor.CreateGroup(t.Context(), "Courier/Probe"))(t)
	must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(draft), Wait: client.Replicated}))(t)
	b := open(t, n.editor)
	b.click("draft.md")
	b.click("Rename or move")
	b.set("scope", "Courier / Probe")
	b.seeIn("dialog", "ends its share with Lawyer")
	b.submit("Cancel")
	b.click("Delete")
	b.seeIn("dialog", "Its public copy comes down")
}

func TestNoDialogKeepsAnErasedName(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	for _, action := range []string{"Share", "Publish", "Erase"} {
		name := action + " Ines.md"
		n.editor.Write("Courier:"+name, "About "+action, client.Replicated)
		b.click("Recent")
		b.click(name)
		b.seeIn("h1", name)
		b.click(action)
		b.seeIn("dialog", "Cancel")
		must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier:" + name)}))(t)
		b.seeNo("dialog", "Cancel")
	}

	doc := testnet.Doc("Courier:Ines.md")
	n.editor.Write(doc.String(), "She spoke.", client.Replicated)
	must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: doc, Wait: client.Replicated}))(t)
	b.click("Published")
	b.click("Link to Ines.md")
	b.seeIn("dialog", "Ines")
	must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: doc}))(t)
	b.seeNo("body", "Ines")
}

func TestOwnersAreChosenFromThoseWhoAreStillThere(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	lawyer, _ := withLawyer(t, n)
	for _, p := range []*testnet.Peer{lawyer, n.hire(t, "Leaver", n.editor, "Courier", client.Write)} {
		must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: p.Self.Person, Scope: "Courier"}))(t)
	}
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Owners")
	b.click("Add an owner")
	b.until(`() => [...document.querySelectorAll('dialog option')].map(o => o.text).join() === 'Choose…,Reporter'`)
}

func TestASourcesMessageRaisesTheBadge(t *testing.T) {
	t.Parallel()
	n, source := visitingSource(t)
	source.say("It was backdated.")
	b := open(t, n.reporter)
	b.seeIn(".badge", "1")
	b.click("Tip line")
	b.click("Conversation")
	b.seeNo(".badge", "1")
}

func TestPagesSayWhatTheyWaitForAndRefuse(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t)
	p.Write("Leak:draft.md", "One.", client.Local)
	p.Write("Leak:draft.md", "One. Two.", client.Local)
	b.hold("documents")
	b.click("Leak")
	b.see("Opening…")
	b.release("documents")
	p.AwaitStatus("to count one unsaved document", func(s client.Status) bool { return s.Spaces[0].UnsavedDocuments == 1 })

	b.press("k", chromedp.ModifierCtrl)
	b.press("after:never" + kb.Enter)
	b.until(`() => Boolean(document.querySelector('main .banner.bad'))`)
	b.seeNo("main", "Searching…")

	b.until(`async () => import('/steps.js').then(steps => steps.passphraseOf({passphrase: '   ', again: '   '})).then(() => false, () => true)`)
	b.until(`async () => (await import('/words.js')).explain({message: '"' + 'a'.repeat(64) + ':' + 'b'.repeat(63) + '…" is deleted'}) === 'That document is deleted.'`)
}
