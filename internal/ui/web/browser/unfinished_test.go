//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// typeIn types at the end of a text box.
func (b *tab) typeIn(selector, keys string) {
	b.t.Helper()
	b.until(`s => (document.querySelector(s)?.focus(), document.activeElement.matches(s))`, selector)
	b.press(keys)
	b.seeIn(selector, keys)
}

func (b *tab) asksBeforeClosing(want bool) {
	b.t.Helper()
	b.until(`want => dispatchEvent(new Event('beforeunload', {cancelable: true})) !== want`, want)
}

func TestUnsentWordsOutlastTheirPageAndGoWithTheirDocument(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(commented)
	n.editor.Write(commented, story, client.Saved)
	must(n.editor.Comment(ctx, client.CommentRequest{Doc: doc, Text: "Which authority?"}))(t)
	n.reporter.AwaitIntroduction(n.editor, "Courier")
	b := open(t, n.reporter)
	b.click("dredging.md")
	b.typeIn(".reply textarea", "Ask Ines")
	b.selectText("only bidder", 0)
	b.click("Comment on this")
	b.click("Suggest other words")
	b.set("replacement", "firm of Ines")
	b.typeIn("dialog [name=text]", "Ines knows, @ed")
	b.seeIn("dialog .mentions", "Editor")
	b.press(kb.Escape)
	b.until(`() => document.querySelector('dialog[open] .mentions').hidden`)
	b.press(kb.Escape)
	b.seeIn(".comments", "Ines knows")

	b.click("History")
	b.see("Show every save")
	b.asksBeforeClosing(true)
	b.click("Document")
	b.seeIn(".reply textarea", "Ask Ines")
	b.selectText("only bidder", 0)
	b.click("Continue")
	b.submit("Comment")
	awaitThread(t, n.editor, func(t client.Thread) bool {
		return t.Text == "Ines knows, @ed" && t.Suggestion.Replacement == "firm of Ines"
	})
	b.seeNo(".comments", "You have not sent")

	n.editor.Share(n.reporter, "Courier", client.Read)
	b.see("An admin can let you comment")
	b.seeIn(".reply textarea", "Ask Ines")
	b.click("Inbox")
	b.see("You have not sent a comment in Courier", "Ask Ines")
	b.inspectWidths("unsent-comment")
	b.until(`() => !JSON.stringify([sessionStorage, localStorage]).includes('Ines')`)

	must(n.editor.Erase(ctx, client.EraseRequest{Doc: doc}))(t)
	b.seeNo("body", "Ines")
	b.asksBeforeClosing(false)
}

func TestAnUnsentMessageOutlastsItsPageAndGoesWithItsSpace(t *testing.T) {
	t.Parallel()
	n, source := visitingSource(t)
	source.typeIn(".compose textarea", "One more thing")
	source.click("Leave")
	source.see("Leave already?")

	b := open(t, n.reporter)
	b.click("Tip line")
	b.click("Conversation")
	b.typeIn(".compose textarea", "Who signed it")
	b.click("Inbox")
	b.see("You have not sent a message in Tip line")
	b.click("Open")
	b.seeIn(".compose textarea", "Who signed it")
	must(n.reporter.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "Tip line"}))(t)
	b.asksBeforeClosing(false)
}

func TestAnUnsentSuggestionStaysWithItsPassageAndKeepsItsOwnWords(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(commented)
	named := n.editor.Write(commented, "Marabel told us. The port paid.", client.Saved)
	n.reporter.AwaitIntroduction(n.editor, "Courier")
	b := open(t, n.reporter)
	b.click("dredging.md")
	b.selectText("Marabel told", 0)
	b.click("Comment on this")
	b.click("Suggest other words")
	b.set("replacement", "Marabel assured")
	b.press(kb.Escape)
	b.seeIn(".comments", "Marabel assured")

	b.selectText("port paid", 0)
	b.click("Comment on this")
	b.typeIn("dialog [name=text]", "How much")
	b.submit("Comment")
	awaitThread(t, n.editor, func(t client.Thread) bool { return t.Text == "How much" && t.Suggestion == nil })
	b.seeIn(".comments", "Marabel assured")

	n.editor.Write(commented, "A source told us. The port paid.", client.Saved)
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: doc, Version: named.Version}))(t)
	b.seeIn(".comments", "[...] assured")
	b.seeNo("body", "Marabel")
}
