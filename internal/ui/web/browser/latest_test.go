//go:build browser

package browser

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// wantNoConfirming requires that the open dialog's action cannot be taken now.
func (b *tab) wantNoConfirming() {
	b.t.Helper()
	if !must(evaluate[bool](b, `() => document.querySelector('dialog .actions :last-child').disabled`))(b.t) {
		b.t.Error("the dialog can be confirmed before it shows what would follow")
	}
}

func TestARemovalWaitsForTheListOfTheLatestChoice(t *testing.T) {
	t.Parallel()
	for operation, c := range map[string]struct{ page, action, keep, done string }{
		"revoke":   {"Who can see this", "Remove Reporter", "Keep the people they invited", "1 person lost access"},
		"offboard": {"Contacts", "Remove Reporter from everything", "Let the people whom they invited stay", "They are removed"},
	} {
		t.Run(operation, func(t *testing.T) {
			t.Parallel()
			n := newNewsroom(t)
			intern := n.hire(t, "Intern", n.reporter, "Courier", client.Read)
			b := open(t, n.editor)
			b.click("Courier")
			b.click("Who can see this")
			b.seeIn(".graph", "Intern")
			b.click(c.page)
			b.click(c.action)
			b.seeIn("dialog [role=status]", "Intern")

			// The last to come is the answer to the first click, in which the intern goes too.
			b.click(c.keep)
			b.seeNo("dialog [role=status]", "Intern")
			b.hold(operation)
			for clicks := 1; clicks <= 2; clicks++ {
				b.click(c.keep)
				b.awaitHeld(operation, clicks)
				b.wantNoConfirming()
			}
			b.press(kb.Enter)
			b.release(operation)
			b.seeNo("dialog [role=status]", "Intern")
			n.can(t, n.reporter, client.Read, "Courier", true)

			b.submit("Remove")
			b.see(c.done)
			n.can(t, n.reporter, client.Read, "Courier", false)
			n.can(t, intern, client.Read, "Courier", true)
		})
	}
}

func TestTheAccessLogShowsTheReadersOfTheLatestDay(t *testing.T) {
	t.Parallel()
	b := open(t, newNewsroom(t).editor)
	b.click("Courier")
	b.click("Access log")
	b.hold("past-readers")
	for i, day := range []string{"2001-02-03", time.Now().Format(time.DateOnly)} {
		b.until(`day => { const el = document.querySelector('[name=day]'); el.value = day; return el.dispatchEvent(new Event('change')) }`, day)
		b.awaitHeld("past-readers", i+1)
	}
	b.release("past-readers")
	b.seeIn("[aria-live] .rows", "Reporter")
}

func TestAFolderIsNotSyncedToThePlaceSuggestedForAnotherGroup(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.editor.CreateGroup(t.Context(), "Courier/Investigations"))(t)
	b := open(t, n.editor)
	b.click("Settings")
	b.click("Folders")
	b.click("Sync a folder")
	b.seeIn("dialog input", "Courier")
	b.hold("directory")
	for i, scope := range []string{"Courier", "Courier / Investigations"} {
		b.set("scope", scope)
		b.awaitHeld("directory", i+1)
		b.wantNoConfirming()
	}
	b.release("directory")
	b.seeIn("dialog input", "Courier - Investigations")
}

func TestTypingGoesOnWhileAReplyIsSent(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(commented, story, client.Saved)
	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(commented), Text: "Who signed?"}))(t)
	b := open(t, n.editor)
	b.click("dredging.md")
	b.until(`() => (document.querySelector('.reply textarea').focus(), true)`)
	b.hold("comments/add")
	b.press("The clerk.")
	b.until(`() => (document.activeElement.form.requestSubmit(), true)`)
	b.awaitHeld("comments/add", 1)
	b.press("Or not")
	b.release("comments/add")
	b.until(`() => document.querySelector('.reply textarea').value === 'Or not'`)
}
