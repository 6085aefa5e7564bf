//go:build browser

package browser

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// suggest selects words in the story's source, and proposes others.
func (b *tab) suggest(words, replacement string) {
	b.t.Helper()
	b.selectText(words, 0)
	b.click("Comment on this")
	b.click("Suggest other words")
	b.set("replacement", replacement)
	b.submit("Comment")
	b.seeIn(".comments", replacement)
}

func TestADeskReviewsAStory(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.reporter.Write(commented, story, client.Saved)
	counsel := n.hire(t, "Lawyer", n.editor, "Courier", client.Commenter)
	counsel.AwaitText(commented, story)
	n.reporter.Stop()

	lawyer := open(t, counsel)
	lawyer.click("dredging.md")
	lawyer.selectText("the north channel", 0)
	lawyer.press("typing does nothing")
	lawyer.suggest("the north channel", "a channel")
	lawyer.suggest("the second invoice", "the second alleged invoice")
	lawyer.seeNo(".comments", "Accept")

	editor := open(t, n.editor)
	editor.click("dredging.md")
	editor.see("a channel", "the second alleged invoice")
	editor.selectText("second invoice", 0)
	editor.press("bill")
	editor.see("This suggestion no longer fits the text")
	editor.inspectWidths("suggestions")
	editor.click("Add a comment")
	editor.press("Over to you, @rep")
	editor.click("Mention Reporter")
	editor.submit("Comment")

	n.reporter.Start().AwaitText(commented, strings.Replace(story, "second invoice", "bill", 1))
	reporter := open(t, n.reporter)
	reporter.seeIn(".badge", "3")
	reporter.click("Inbox")
	reporter.see("Editor mentioned you in dredging.md", "Over to you, @Reporter", "Lawyer suggested a change to dredging.md", "Editor changed dredging.md")
	reporter.inspectWidths("inbox")
	reporter.click("See what changed")
	reporter.seeIn("dialog ins", "bill")
	reporter.inspect("inbox-difference")
	reporter.click("Done")
	reporter.seeNo("main", "Editor changed")
	reporter.click("Editor mentioned you in dredging.md")
	reporter.seeIn(".thread.current", "Over to you")
	reporter.see("This suggestion no longer fits the text")
	reporter.click("Accept")
	reporter.see("Show 1 resolved thread")
	reporter.click("Decline")
	lawyer.editorReads(strings.NewReplacer("the north channel", "a channel", "second invoice", "bill").Replace(story))
	lawyer.click("Show 2 resolved threads")
	lawyer.see("This suggestion was accepted.", "This suggestion was declined.")
	reporter.click("Inbox")
	reporter.see("Nothing waits for you")
	lawyer.click("Inbox")
	lawyer.see("Reporter accepted a suggestion in dredging.md", "Reporter declined a suggestion in dredging.md")

	must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc(commented)}))(t)
	lawyer.seeNo("main", "dredging.md")
}
