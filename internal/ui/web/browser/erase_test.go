//go:build browser

package browser

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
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

func TestErasingReachesADraftThatNoPageShows(t *testing.T) {
	t.Parallel()
	for _, reloaded := range []bool{false, true} {
		t.Run(fmt.Sprint("reloaded ", reloaded), func(t *testing.T) {
			t.Parallel()
			n, ctx := newNewsroom(t), t.Context()
			a := n.typists(t, "The clerk spoke.\n", 0, "Courts desk")[0]
			gone := must(n.editor.Remove(ctx, testnet.Doc(draft), client.WriteOptions{}))(t)
			a.see("This document was deleted")
			a.caretAfter("spoke.")
			a.press(" Twice.")
			a.see("Not saved")
			a.click("Inbox")
			a.see("Download my text")
			here := must(evaluate[string](a.tab, `() => location.href`))(t)
			if reloaded {
				a.do(chromedp.Navigate(strings.Split(here, "#")[0] + "icon.svg"))
			}
			must(n.editor.Erase(ctx, client.EraseRequest{Doc: client.Doc{Scope: "Courier", Resource: gone.Resource}}))(t)
			if reloaded {
				a.do(chromedp.Navigate(here))
			}
			a.see("Nothing waits for you")
			a.until(`() => !Object.keys(sessionStorage).some(key => key.startsWith('typing:'))`)
		})
	}
}

func TestErasingTakesAPictureOutOfAPreviewAndAQuotationOutOfADialog(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	var photo bytes.Buffer
	must(0, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 8, 8))))(t)
	n.editor.Write("Courier:face.png", photo.String(), client.Saved)
	n.editor.Write(draft, "![The clerk](face.png)\n\nA source spoke.\n", client.Saved)
	slip := n.editor.Write(draft, "![The clerk](face.png)\n\nInes Duarte spoke to a man.\n", client.Saved)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.until(`() => document.querySelector('.rendered img')?.naturalWidth === 8`)
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("Courier:face.png")}))(t)
	b.until(`() => !document.querySelector('.rendered img')`)

	for _, step := range []struct{ quote, version string }{{"Ines Duarte", slip.Version}, {"A source", ""}} {
		b.selectText(step.quote, 0)
		b.click("Comment on this")
		b.seeIn("dialog", step.quote)
		b.press("Who?")
		must(n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(draft), Version: step.version}))(t)
		b.seeNo("body", step.quote)
		b.seeIn("dialog textarea", "Who?")
		b.inspect("quotation-erased")
		b.submit("Cancel")
	}
}

func TestErasingARowOfTheHistoryErasesAllItsSaves(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, "Start.", 0, "Courts desk")[0]
	a.caretAfter("Start.")
	text := "Start."
	for _, words := range []string{" Ines", " Duarte", " spoke."} {
		a.press(words)
		text += words
		n.editor.AwaitText(draft, text)
	}
	b := open(t, n.editor)
	b.click("draft.md")
	b.click("History")
	b.see(" saves")
	b.click("Erase this version")
	b.seeIn("dialog", "with all its")
	b.inspect("erase-row")

	// What she has typed and not yet saved stays, and brings nothing back.
	a.until(`() => { const direct = fetch; window.fetch = (address, request) => window.stalled && address === '/api/typing/save' ? Promise.reject(new Error()) : direct(address, request); return window.stalled = true }`)
	a.press(" End.")
	a.see("Not saved")
	b.submit("Erase")
	a.peer.AwaitText(draft, "Start.")
	if log := must(n.editor.Log(ctx, testnet.Doc(draft)))(t); len(log) != 1 {
		t.Errorf("the history is %+v", log)
	}
	a.until(`() => !(window.stalled = false)`)
	a.editorReads("Start. End.")
	n.editor.AwaitText(draft, "Start. End.")
}

func TestErasingSaysThatAPublicCopyIsStillUp(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.reporter.Write(draft, "The clerk spoke.", client.Saved)
	n.editor.AwaitText(draft, "The clerk spoke.")
	must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(draft), Wait: client.Replicated}))(t)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.see("Anyone with the link can read a copy of this")
	n.editor.Stop()
	b.click("Erase")
	b.seeIn("dialog", "Not erased:")
	b.submit("Erase")
	b.seeIn("dialog h2", "Erased, but not")
	b.seeIn("dialog", "until the device of an admin of its space is next online")
	b.seeNo("body", "Erased on every peer")
	b.inspect("erased-but-public")
}
