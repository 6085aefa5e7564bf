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

func TestTwoPeopleTypeInOneParagraph(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "Lead. Middle. End.\n", client.Saved)
	a, b := open(t, n.editor), open(t, n.reporter)
	a.click("draft.md")
	b.click("draft.md")
	a.caretAfter("Lead.")
	b.caretAfter("Middle.")
	const first, second = " The port paid three times its own estimate for the channel.", " Two firms say that they never saw the notice, or any other."
	for i := range len(first) {
		a.press(first[i : i+1])
		b.press(second[i : i+1])
		time.Sleep(25 * time.Millisecond) // so that the typing spans many saves
	}
	want := "Lead." + first + " Middle." + second + " End.\n"
	a.editorReads(want)
	b.editorReads(want)
	n.editor.AwaitText("Courier:draft.md", want)
	n.reporter.AwaitText("Courier:draft.md", want)
	a.seeNo(".banner", "colleague")

	// Undo never takes a colleague's words away.
	for range len(first) {
		a.press("z", chromedp.ModifierCtrl)
	}
	n.reporter.AwaitText("Courier:draft.md", "Lead. Middle."+second+" End.\n")
}

func TestTypingOutlivesAStoppedPeerAndAReload(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "One.\n\nTwo.\n", client.Saved)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.caretAfter("One.")
	n.reporter.Stop()
	b.press(" Typed in the dark.")
	b.see("Not saved", "Keep this tab open")
	b.inspect("unsaved")
	n.editor.Write("Courier:draft.md", "One.\n\nTwo. Three.\n", client.Saved)
	b.do(chromedp.Reload())
	b.see("Harborline is not running")
	n.reporter.Start()
	b.editorReads("One. Typed in the dark.\n\nTwo. Three.\n")
	n.editor.AwaitText("Courier:draft.md", "One. Typed in the dark.\n\nTwo. Three.\n")

	// Leaving the page at once loses nothing either.
	b.caretAfter("Three.")
	b.press(" Four.")
	b.click("Contacts")
	n.editor.AwaitText("Courier:draft.md", "One. Typed in the dark.\n\nTwo. Three. Four.\n")
}

func TestTypingOutlivesADeletionAndARemoval(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "One.\n", client.Saved)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.caretAfter("One.")
	must(n.editor.Remove(t.Context(), testnet.Doc("Courier:draft.md"), client.WriteOptions{}))(t)
	b.see("This document was deleted")
	b.press(" Two.")
	b.click("Bring it back with my text")
	n.editor.AwaitText("Courier:draft.md", "One. Two.\n")
	b.seeNo("body", "This document was deleted")

	must(n.editor.Remove(t.Context(), testnet.Doc("Courier:draft.md"), client.WriteOptions{}))(t)
	b.see("This document was deleted")
	b.caretAfter("Two.")
	b.press(" Three.")
	must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Reporter", Scope: "Courier"}))(t)
	b.see("You cannot open this")
	b.click("Inbox")
	b.click("Download my text")
	b.downloaded("draft.md", "One. Two. Three.\n")
}

func TestHistoryShowsDifferencesAndRestores(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	n.reporter.AwaitText("Courier:dredging.md", story)
	n.reporter.Write("Courier:dredging.md", strings.Replace(story, "Two other firms say", "Three rival contractors say that", 1), client.Saved)
	b := open(t, n.editor)
	b.click("dredging.md")
	b.click("History")
	b.seeIn("del", "Two other firms")
	b.seeIn("ins", "Three rival contractors")
	b.inspect("history")
	b.click("Created")
	b.click("Download this version")
	b.downloaded("dredging.md", story)
	b.click("Restore this version")
	b.editorReads(story)
	n.reporter.AwaitText("Courier:dredging.md", story)

	b.click("Delete")
	b.submit("Delete")
	b.see("No documents yet")
	b.click("Deleted")
	b.click("dredging.md")
	b.click("Created")
	b.click("Restore this version")
	b.editorReads(story)
}
