//go:build browser

package browser

import (
	"strings"
	"testing"

	"harborline/client"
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

	reporter := open(t, n.reporter.Start())
	reporter.click("dredging.md")
	reporter.see("This suggestion no longer fits the text")
	reporter.click("Accept")
	reporter.see("Show 1 resolved thread")
	reporter.click("Decline")
	lawyer.editorReads(strings.NewReplacer("the north channel", "a channel", "second invoice", "bill").Replace(story))
	lawyer.click("Show 2 resolved threads")
	lawyer.see("This suggestion was accepted.", "This suggestion was declined.")
}
