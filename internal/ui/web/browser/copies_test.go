//go:build browser

package browser

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestUndoBringsBackNothingThatWasErased(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(draft)
	n.editor.Write(draft, "A first line.\n", client.Saved)
	named := n.editor.Write(draft, "Ines spoke.\n", client.Saved)
	n.reporter.AwaitText(draft, "Ines spoke.\n")
	b := open(t, n.reporter)
	b.click("draft.md")
	b.caretAfter("Ines")
	b.press("\b\b\b\b")
	n.editor.AwaitText(draft, " spoke.\n")
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: doc, Version: named.Version}))(t)
	testnet.Eventually(t, "the erasure to arrive", func() error {
		if slices.ContainsFunc(must(n.reporter.Log(ctx, doc))(t), func(v client.Version) bool { return v.Version == named.Version }) {
			return errors.New("the version is there")
		}
		return nil
	})
	b.until(`async () => !(await import('./draft.js')).draftOf('` + named.Resource + `').replica.undoer.canUndo()`)
	b.press("z", chromedp.ModifierCtrl)
	b.press("He")
	n.editor.AwaitText(draft, "He spoke.\n")
}

func TestAgreeingToAMoveCarriesNoEditThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	must(n.editor.CreateGroup(ctx, "Courier/desk"))(t)
	n.editor.Write("Courier/desk:plan.md", "A plan.\n", client.Saved)
	b := open(t, n.editor)
	b.click("desk")
	b.click("plan.md")
	b.click("Rename or move")
	b.set("scope", "Courier")
	b.click("Save")
	b.see("Show it to more people?")
	n.editor.Write("Courier/desk:plan.md", "A plan. Ask Ines.\n", client.Saved)
	b.click("Go ahead")
	b.see("has changed")
	if _, err := n.editor.Stat(ctx, testnet.Doc("Courier:plan.md")); client.CodeOf(err) != client.CodeNotFound {
		t.Errorf("the wider scope has it: %v", err)
	}
}

// withLawyer shares the draft with a contact of the editor's, for a week.
func withLawyer(t *testing.T, n newsroom) (*testnet.Peer, client.Shared) {
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(t.Context(), "Lawyer", lawyer.Self.Card))(t)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	shared := must(n.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(draft), Who: "Lawyer", Level: client.Write, Until: time.Now().AddDate(0, 0, 7)}))(t)
	must(lawyer.Join(t.Context(), shared.Link))(t)
	return lawyer, shared
}

func TestSharingADocumentAgainKeepsTheGuestsTerms(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	_, before := withLawyer(t, n)
	b := open(t, n.editor)
	b.click("draft.md")
	b.click("Share")
	b.set("who", "Lawyer")
	b.submit("Share")
	b.see("Their devices are being told")
	if now := must(n.editor.Shares(t.Context(), testnet.Doc(draft)))(t); len(now) != 1 || now[0].Level != client.Write || !now[0].Until.Equal(before.Until) {
		t.Errorf("the share was %+v, and is %+v", before.Share, now)
	}
}

func TestAGuestsEditIsNotShownAsTheAdminsOwn(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	lawyer, shared := withLawyer(t, n)
	lawyer.AwaitText(shared.Group+":draft.md", "The port paid.\n")
	lawyer.Write(shared.Group+":draft.md", "The port paid twice.\n", client.Saved)
	b := open(t, n.editor)
	b.click("draft.md")
	b.editorReads("The port paid twice.\n")
	b.see("Changed by a guest")
	b.seeNo("body", "Changed by you")
}
