//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestRedactingASelectedNameTakesItOutOfOpenPages(t *testing.T) {
	t.Parallel()
	const doc, text = "Courier:Zofia Nowak.md", "The invoices were kept by Zofia Nowak, a clerk. Nowak has left."
	n := newNewsroom(t)
	n.editor.Write(doc, text, client.Saved)
	n.reporter.AwaitText(doc, text)
	editor, reporter := open(t, n.editor), open(t, n.reporter)
	for _, b := range []*tab{editor, reporter} {
		b.click("Courier")
		b.click("Zofia Nowak.md")
		b.editorReads(text)
	}
	reporter.caretAfter("has left.")
	reporter.press(" So has Zofia Nowak.")
	editor.editorReads(text + " So has Zofia Nowak.")

	editor.selectText("Zofia Nowak", 0)
	editor.click("Redact")
	editor.until(`() => document.querySelector('dialog textarea').value === 'Zofia Nowak'`)
	editor.submit("Find the places")
	editor.see("The text, 2 times", "The title", "half typed")
	editor.inspectWidths("redact")
	editor.click("Nowak")
	editor.click("Look again")
	editor.see("The text, 3 times")

	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(doc), Text: "Has Nowak agreed?"}))(t)
	editor.submit("Redact")
	editor.see("no longer those that you saw", "1 comment")
	editor.submit("Redact")
	editor.see("The hosts have confirmed it")
	editor.press(kb.Escape)

	const clean = "The invoices were kept by [...], a clerk. [...] has left. So has [...]."
	for _, b := range []*tab{editor, reporter} {
		b.editorReads(clean)
		b.see("[...].md")
		b.seeNo("body", "Nowak")
		b.until(`() => !document.title.includes('Nowak')`)
	}
	reporter.caretAfter("a clerk.")
	reporter.press("z", chromedp.ModifierCtrl) // Undo must not bring the name back.
	reporter.press(" Yes.")
	editor.editorReads("The invoices were kept by [...], a clerk. Yes. [...] has left. So has [...].")
}
