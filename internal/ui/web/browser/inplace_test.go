//go:build browser

package browser

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

const away = 80 * time.Millisecond

// Which of two runs at one point comes first is a matter of chance, so there are several.
func TestASentenceStaysOutOfAParagraphThatWasBegunThereApart(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Ames spoke.\n\nBerg left.\n\nCole won.\n\nEnd.\n\nDunn lost.\n\nEgan ran.\n", away, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.cut()
	for _, end := range [][2]string{{"spoke.", "One is new."}, {"left.", "Two is new."}, {"won.", "Three is new."}} {
		a.caretAfter(end[0])
		a.paste("\n\n" + end[1])
		b.caretAfter(end[0])
		b.press(" He lied.")
	}
	for _, start := range [][2]string{{"End.\n\n", "Four is new."}, {"lost.\n\n", "Five is new."}} {
		a.caretAfter(start[0])
		a.paste(start[1] + "\n\n")
		b.caretAfter(start[0])
		b.press("She stole. ")
	}
	a.see("On this device only")
	b.see("Saved on all hosts")
	mend()
	a.seeIn(".cm-content", "She stole.")
	const want = "Ames spoke. He lied.\n\nOne is new.\n\nBerg left. He lied.\n\nTwo is new.\n\nCole won. He lied.\n\nThree is new.\n\nEnd.\n\n" +
		"Four is new.\n\nShe stole. Dunn lost.\n\nFive is new.\n\nShe stole. Egan ran.\n"
	if text := n.agree(t, people); text != want {
		t.Errorf("the text is %q", text)
	}
	n.wantNoCopy(t)
}

func (n newsroom) suggest(t *testing.T, words, replacement string) string {
	return must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(draft), Passage: &client.Passage{Quote: words}, Replacement: &replacement}))(t).Thread
}

func TestAcceptingASuggestionDropsNothingThatAColleagueIsTyping(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "The port paid twice. Notes: \n", away, "Courts desk")
	thread := n.suggest(t, "paid", "allegedly paid")
	const run = "two firms say that nobody saw a notice or heard of the tender, and that the north channel was never dredged at all"
	people[0].caretAfter("Notes: ")
	people[0].write(run[:30])
	var typing sync.WaitGroup
	typing.Go(func() { people[0].write(run[30:]) })
	_, err := n.editor.DecideSuggestion(t.Context(), client.DecideRequest{Doc: testnet.Doc(draft), Thread: thread, Accept: true})
	typing.Wait()
	must(0, err)(t)
	if text := n.agree(t, people); text != "The port allegedly paid twice. Notes: "+run+"\n" {
		t.Errorf("the text is %q", text)
	}
	n.wantNoCopy(t)
}

func TestASentenceThatIsTypedOnAsTheLinkReturnsStaysWhole(t *testing.T) {
	// It runs alone, because the peer takes a pause of a few seconds in the typing for its end.
	n := newNewsroom(t)
	people := n.typists(t, "Petrov says that it cost 4 million.\n", away, "Courts desk")
	a := people[0]
	const run = ", which is three times what the harbour board had set aside for the north channel when it asked for bids in the spring of last year, " +
		"and twice what two other firms had offered before they were told that the tender had closed"
	mend := a.cut()
	n.editor.Write(draft, "A clerk says that it cost 4 million.\n", client.Saved)
	a.caretAfter("million")
	a.write(run[:20])
	mend()
	a.write(run[20:])
	n.wantEveryoneToRead(t, people, "A clerk says that it cost 4 million"+run+".\n")
}

func TestADoubleClickDecidesOneSuggestion(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "The port paid twice.\n\nNobody else bid.\n", away, "Courts desk")[0]
	n.suggest(t, "paid", "allegedly paid")
	n.suggest(t, "Nobody else", "No other firm")
	a.until(`() => { if (document.querySelector('.comments').hidden) document.querySelector('.comments-toggle').click(); return document.querySelectorAll('[data-key^=accept]').length === 2 }`)
	const click = `(kind, left, detail) => {
		const buttons = document.querySelectorAll('[data-key^=' + kind + ']');
		return buttons.length === left && buttons[0].dispatchEvent(new MouseEvent('click', { detail }));
	}`
	a.until(click, "accept", 2, 1)
	a.until(click, "accept", 1, 2)
	a.until(click, "decline", 1, 1)
	a.until(`() => !document.querySelector('[data-key^=decline]')`)
	if text := n.agree(t, []typist{a}); text != "The port allegedly paid twice.\n\nNobody else bid.\n" {
		t.Errorf("the text is %q", text)
	}
}

func TestUndoPutsNoCutNameIntoATextThatWasReplaced(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "It came from Petrov today.\n", away, "Courts desk")[0]
	a.selectText(" from Petrov", 0)
	a.press(kb.Backspace)
	n.editor.AwaitText(draft, "It came today.\n")
	n.editor.Write(draft, "Another story\n", client.Saved)
	a.editorReads("Another story\n")
	a.press("z", chromedp.ModifierCtrl)
	if text := a.editorText(); text != "Another story\n" {
		t.Errorf("the text is %q", text)
	}
}

func TestFinishingAClashAsksAboutBlanks(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "We saw Petrov near Quill go by today.\n", away, "Courts desk")[0]
	mend := a.cut()
	n.editor.Write(draft, "We saw near Quill go by then.\n", client.Saved)
	a.selectText("Quill ", 0) // Each deletes a name, and puts nothing in its place.
	a.press(kb.Backspace)
	a.selectText("today", 0)
	a.press("now")
	a.see("On this device only")
	mend()
	a.click("Compare wordings")
	a.click("Finish, and delete the copy")
	a.see("The text still has [...]")
	if docs := must(a.peer.List(t.Context(), "Courier", client.ListOptions{}))(t); len(docs) != 3 || !strings.Contains(a.editorText(), "[...]") {
		t.Errorf("before the answer, the documents are %+v", docs)
	}
	a.click("Finish anyway")
	testnet.Eventually(t, "one of the two copies to go", func() error {
		docs, err := a.peer.List(t.Context(), "Courier", client.ListOptions{})
		if err == nil && len(docs) != 2 {
			err = fmt.Errorf("there are %+v", docs)
		}
		return err
	})
}

func TestANameThatWasCutOfflineStaysOutThoughItsBaseWasThinned(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Source: \n\nNotes: \n", away, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	b.caretAfter("Source: ")
	b.write("Petrov.")
	a.editorReads("Source: Petrov.\n\nNotes: \n")
	base := must(a.peer.Stat(t.Context(), testnet.Doc(draft)))(t).Version
	mend := a.cut()
	a.selectText("Petrov", 0)
	a.press("a clerk")
	a.peer.AwaitText(draft, "Source: a clerk.\n\nNotes: \n")
	b.caretAfter("Notes: ")
	var notes string
	for word := range strings.SplitAfterSeq("two firms say that nobody saw any notice or heard of the tender.", " ") {
		b.press(word)
		notes += word
		n.editor.AwaitText(draft, "Source: Petrov.\n\nNotes: "+notes+"\n")
	}
	testnet.Eventually(t, "the base to be thinned", func() error {
		err := n.editor.Running.Retention.Sweep(t.Context(), time.Now().Add(2*time.Hour))
		if _, gone := b.peer.ReadAll(t.Context(), testnet.Doc(draft), base); gone == nil {
			return errors.Join(err, errors.New("it is there"))
		}
		return nil
	})
	// The device that lacks the base gets the offline work first.
	a.leave()
	mend()
	b.editorReads("Source: a clerk.\n\nNotes: " + notes + "\n")
	n.wantNoCopy(t)
}
