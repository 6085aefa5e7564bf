//go:build browser

package browser

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const commented = "Courier:dredging.md"

// awaitThread waits until the story has a thread of some kind.
func awaitThread(t *testing.T, p *testnet.Peer, wanted func(client.Thread) bool) (found client.Thread) {
	t.Helper()
	testnet.Eventually(t, "a thread", func() error {
		comments, err := p.Comments(t.Context(), testnet.Doc(commented))
		for _, found = range comments.Threads {
			if wanted(found) {
				return nil
			}
		}
		return fmt.Errorf("there are %+v, %w", comments, err)
	})
	return found
}

func (b *tab) marked(passages ...string) {
	b.t.Helper()
	b.until(`want => [...document.querySelectorAll('.commented')].map(el => el.innerText).join('') === want`, strings.Join(passages, ""))
}

func TestACommentFollowsTypingAndIsAnsweredResolvedAndErased(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(commented, story, client.Saved)
	const markup = "<img src=x onerror=alert(1)> Which authority?"
	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(commented), Passage: &client.Passage{Quote: "the north channel"}, Text: markup}))(t)
	b := open(t, n.reporter)
	b.click("dredging.md")
	b.seeIn(".thread", markup)
	b.marked("the north channel")

	b.caretAfter("north")
	b.press("ern")
	b.marked("the northern channel")
	b.seeIn(".thread", "It read: the north channel")

	b.until(`() => (document.querySelector('.reply textarea').focus(), true)`)
	b.press("The port")
	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(commented), Text: "Good draft."}))(t)
	b.see("Good draft.") // The redraw keeps what is being typed, and the keyboard's place.
	b.press(" authority.")
	b.until(`() => (document.activeElement.form.requestSubmit(), true)`)
	awaitThread(t, n.editor, func(t client.Thread) bool { return len(t.Replies) == 1 && t.Replies[0].Text == "The port authority." })

	// Of several places with the same words, the selected one is meant.
	b.selectText("the second invoice", len("the second "))
	b.click("Comment on this")
	b.press("Dated when?")
	b.submit("Comment")
	awaitThread(t, n.editor, func(t client.Thread) bool { return t.Text == "Dated when?" && t.Passage.Occurrence == 3 })
	b.inspectWidths("comments")
	b.theme("dark")
	b.inspect("comments-dark")

	reader := open(t, n.hire(t, "Reader", n.editor, "Courier", client.Read))
	reader.click("dredging.md")
	reader.see("Dated when?", "An admin can let you comment")
	reader.seeNo(".comments", "Resolve")
	reader.click("the northern channel")
	reader.marked("the northern channel", "invoice")

	b.until(`() => (document.querySelector('.current .comment .link').click(), true)`)
	b.submit("Erase")
	reader.seeNo(".comments", "Dated when?")
	b.click("Resolve")
	b.see("Show 1 resolved thread")
	b.click("Resolve")
	b.see("Show 2 resolved threads")
	reader.marked()
	b.click("Show 2 resolved threads")
	b.click("Reopen")
	b.seeIn(".comments-toggle", "1")
}

func TestAHalfWrittenReplyOutlastsWhatColleaguesDoToItsThread(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(commented)
	n.editor.Write(commented, story, client.Saved)
	thread := must(n.editor.Comment(ctx, client.CommentRequest{Doc: doc, Text: "Which authority?"}))(t).Thread
	b := open(t, n.reporter)
	b.click("dredging.md")
	b.until(`() => (document.querySelector('.reply textarea')?.focus(), document.activeElement.matches('textarea'))`)
	b.press("The port")
	must(n.editor.ResolveThread(ctx, client.ResolveRequest{Doc: doc, Thread: thread}))(t)
	b.see("This thread has been resolved")
	b.press(" authority.")
	b.inspect("reply-resolved")
	b.click("Send")
	awaitThread(t, n.editor, func(t client.Thread) bool {
		return !t.Resolved && len(t.Replies) == 1 && t.Replies[0].Text == "The port authority."
	})

	b.until(`() => { const box = document.querySelector('.reply textarea'); box.focus(); return box.value === '' }`)
	b.press("And the city")
	must(n.editor.EraseComment(ctx, client.EraseCommentRequest{Doc: doc, Comment: thread}))(t)
	b.see("The thread that you were answering has been erased")
	b.seeIn(".reply textarea", "And the city")
	b.seeNo("body", "Which authority?")
}

func TestACommentOnWordsThatAColleagueTakesOutLandsOnNoOthers(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "The mayor was cleared. The clerk was cleared.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	a.selectText("cleared", 0)
	a.click("Comment on this")
	a.press("Check with the court.")
	b.selectText("was cleared", 0)
	b.paste("resigned")
	a.editorReads("The mayor resigned. The clerk was cleared.\n")
	a.until(`() => (document.querySelector('dialog form').requestSubmit(), true)`)
	a.seeIn("dialog", "have just been changed")
	a.submit("Comment")
	if threads := must(a.peer.Comments(t.Context(), testnet.Doc(draft)))(t).Threads; len(threads) != 1 || threads[0].Passage != nil {
		t.Errorf("the threads are %+v", threads)
	}
}
