//go:build browser

package browser

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

const dredging = "Courier/Investigations:Harbor dredging.md"

// busyNewsroom has enough in it to look at.
func busyNewsroom(t *testing.T) newsroom {
	t.Helper()
	n := newNewsroom(t)
	for _, group := range []string{"City desk", "Investigations", "Photo desk"} {
		must(n.editor.CreateGroup(t.Context(), "Courier/"+group))(t)
	}
	must(n.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Election night"}))(t)
	admit(t, n.editor, n.reporter, "Courier/Investigations", client.Write)
	n.hire(t, "Fact checker", n.reporter, "Courier/Investigations", client.Read)
	n.editor.Write("Courier:Style guide.md", "# Style guide\n\nName the port authority in full the first time.\n", client.Replicated)
	n.editor.Write("Courier/Investigations:Invoices/second year.csv", "item,paid\ndredging,4800000\n", client.Replicated)
	n.reporter.Write("Courier/Investigations:Interview notes.md", "The auditor would not discuss the dredging invoices before the hearing.\n", client.Saved)
	n.editor.Write(dredging, story, client.Replicated)
	n.reporter.AwaitText(dredging, story)
	return n
}

// TestTour also takes the picture in the README, as editor.png.
func TestTour(t *testing.T) {
	t.Parallel()
	n := busyNewsroom(t)
	b := open(t, n.editor)
	b.see("Interview notes.md")
	b.inspect("recent")
	b.click("Investigations")
	b.see("Invoices", "Reporter")
	b.inspect("documents")
	b.click("Harbor dredging.md")
	b.seeIn(".prose table", "$4.8m")
	const added = " One has asked the state auditor to look into it."
	n.reporter.Write(dredging, strings.Replace(story, "the notice.", "the notice."+added, 1), client.Saved)
	b.seeIn(".glow", "state auditor")
	b.seeIn(".prose", added)
	b.inspect("editor")
	b.theme("dark")
	b.inspect("editor-dark")
	b.click("Contacts")
	b.see("Your card")
	b.inspect("contacts-dark")
}

func TestKeyboardAlone(t *testing.T) {
	t.Parallel()
	n := busyNewsroom(t)
	b := open(t, n.editor)
	tabTo := func(label string) {
		t.Helper()
		testnet.Eventually(t, "the focus to reach "+label, func() error {
			b.press(kb.Tab)
			_, err := evaluate[bool](b, `label => (document.activeElement.ariaLabel ?? document.activeElement.innerText).startsWith(label) || miss`, label)
			return err
		})
	}
	b.press("k", chromedp.ModifierCtrl)
	b.press("INVOICES audítor")
	b.see("2 documents")
	b.inspect("search")
	b.press(` "the hearing"` + kb.Enter)
	b.see("1 document for")
	tabTo("Interview notes.md")
	b.press(kb.Enter)
	b.seeIn(".prose", "hearing")
	tabTo("Text")
	b.press("b", chromedp.ModifierCtrl)
	b.press("Note:")
	n.reporter.AwaitText("Courier/Investigations:Interview notes.md", "**Note:**The auditor would not discuss the dredging invoices before the hearing.\n")
	tabTo("Who can see this")
	b.press(kb.Enter)
	tabTo("Remove Fact checker")
	b.press(kb.Enter)
	b.seeIn("dialog", "1 person loses access")
	b.press(kb.Escape)
	b.until(`() => !document.querySelector('dialog') && document.activeElement.ariaLabel === 'Remove Fact checker'`)
}

func TestPhone(t *testing.T) {
	t.Parallel()
	b := open(t, busyNewsroom(t).editor)
	b.resize(360, 740)
	b.see("Harbor dredging.md")
	b.inspect("phone-recent")
	b.click("Menu")
	b.inspect("phone-menu")
	b.click("Investigations")
	b.see("Invoices")
	b.inspect("phone-documents")
	b.click("Harbor dredging.md")
	b.editorReads(story)
	b.inspect("phone-editor")
	b.click("Preview")
	b.seeIn(".prose table", "$4.8m")
	b.inspect("phone-preview")
	b.click("History")
	b.seeIn(".change", "The port authority")
	b.inspect("phone-history")
	b.theme("dark")
	b.click("Who can see this")
	b.seeIn(".graph", "Fact checker")
	b.inspect("phone-access")
	b.click("Remove Reporter")
	b.seeIn("dialog", "2 people lose access")
	b.inspect("phone-remove")
}
