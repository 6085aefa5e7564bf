//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestErasingTakesTheTextOutOfOpenPages(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:tip.md", "A source said so.", client.Saved)
	n.editor.Write("Courier:tip.md", "The clerk said so.", client.Saved)
	n.reporter.AwaitText("Courier:tip.md", "The clerk said so.")
	editor, reporter := open(t, n.editor), open(t, n.reporter)
	for _, b := range []*tab{editor, reporter} {
		b.click("Courier")
		b.click("tip.md")
		b.editorReads("The clerk said so.")
	}

	editor.click("History")
	editor.click("Erase this version")
	editor.see("The other versions stay")
	editor.submit("Erase")
	reporter.editorReads("A source said so.")
	editor.see("Erased")
	editor.press(kb.Escape) // It is said in a dialog if the reporter's device took over a second.

	editor.click("Document")
	editor.click("Erase")
	editor.see("cannot be undone")
	editor.submit("Erase")
	reporter.see("This document has been erased")
	reporter.seeNo("body", "A source said so.")
}

func TestTypingGoesOnAfterASaveBeforeItIsErased(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:story.md", "Start.", client.Saved)
	b := open(t, n.editor)
	b.click("Courier")
	b.click("story.md")
	b.caretAfter("Start.")
	b.press(" One.")
	n.reporter.AwaitText("Courier:story.md", "Start. One.")
	middle := must(n.editor.Stat(t.Context(), testnet.Doc("Courier:story.md")))(t)
	b.press(" Two.")
	n.reporter.AwaitText("Courier:story.md", "Start. One. Two.")
	must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier:story.md"), Version: middle.Version}))(t)

	other := open(t, n.reporter)
	other.click("Courier")
	other.click("story.md")
	other.editorReads("Start. One. Two.")
	b.press(" Three.")
	other.editorReads("Start. One. Two. Three.")
	other.caretAfter("Three.")
	other.press(" Four.")
	b.editorReads("Start. One. Two. Three. Four.")
}
