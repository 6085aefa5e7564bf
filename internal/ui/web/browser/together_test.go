//go:build browser

package browser

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// agree waits until every screen says that one text is saved, and then requires that every reader gets it.
func (n newsroom) agree(t *testing.T, people []typist) (text string) {
	t.Helper()
	testnet.Eventually(t, "every screen and every reader to have one text", func() error {
		text = string(must(n.reporter.ReadAll(t.Context(), testnet.Doc(draft), ""))(t))
		for _, who := range people {
			stored := string(must(who.peer.ReadAll(t.Context(), testnet.Doc(draft), ""))(t))
			if shown, state := who.editorText(), who.text(".sync .state"); shown != text || stored != text || state != "Saved on all hosts" && state != "Saved" {
				return fmt.Errorf("a reader gets %q, and %s gets %q and sees %q as %q", text, who.peer.Self.Name, stored, shown, state)
			}
		}
		return nil
	})
	return text
}

func (n newsroom) wantNoCopy(t *testing.T) {
	t.Helper()
	if docs := must(n.editor.List(t.Context(), "Courier", client.ListOptions{}))(t); len(docs) != 1 {
		t.Errorf("the documents are %+v", docs)
	}
}

// wantRuns requires that text is the runs, each whole and once, in any order between before and after.
func wantRuns(t *testing.T, text, before, after string, runs ...string) {
	t.Helper()
	runs = slices.SortedFunc(slices.Values(runs), func(a, b string) int { return strings.Index(text, a) - strings.Index(text, b) })
	if want := before + strings.Join(runs, "") + after; text != want {
		t.Errorf("the text is\n%q, want\n%q", text, want)
	}
}

func TestThreePeopleTypeAtOnePointThroughDelayAndOfflineSpells(t *testing.T) {
	// It runs alone, because the peer takes a pause of a few seconds in the typing for its end.
	n := newNewsroom(t)
	people := n.typistsWithSlack(t, 0, "Lead. End.\n", 120*time.Millisecond, "Editor of the day", "Courts desk", "Labour desk")
	// They begin alike and share words, which is where a merge of texts goes wrong.
	phrases := []string{"The mayor said no. The mayor said it twice, and %d times more. ", "The union will strike. The union said so %d times. ", "The port said that the café is shut for %d days. "}
	// Each is offline between two of their phrases. The first two spells overlap, and the last outlasts the typing.
	spells := [][2]int{{0, 3}, {2, 5}, {4, 6}}
	runs := make([]string, len(people))
	for _, who := range people {
		who.caretAfter("Lead. ")
	}
	var typing sync.WaitGroup
	for i, who := range people {
		typing.Go(func() {
			var mend func()
			for round := range 6 {
				if round == spells[i][0] {
					mend = []func() func(){who.cut, who.stall, who.cut}[i]()
				}
				phrase := fmt.Sprintf(phrases[i], round)
				who.write(phrase[:9] + "xq" + kb.Backspace + kb.Backspace + phrase[9:])
				if runs[i] += phrase; round+1 == spells[i][1] {
					mend()
				}
			}
		})
	}
	typing.Wait()
	wantRuns(t, n.agree(t, people), "Lead. ", "End.\n", runs...)
	n.wantNoCopy(t)
	people[0].inspect("three")
}

func TestAPlainWriteEntersOnceWhileTwoPeopleTypeAtOnePoint(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	const start = "It cost 4 million.\n\nNotes: \n"
	people := n.typists(t, start, 80*time.Millisecond, "Courts desk", "Labour desk")
	first := must(n.editor.Stat(t.Context(), testnet.Doc(draft)))(t)
	runs := []string{"the port paid three times its own estimate for the north channel, ", "two firms say that nobody saw a notice or heard of the tender, "}
	var typing sync.WaitGroup
	for _, who := range people {
		who.caretAfter("Notes: ")
	}
	for i, who := range people {
		typing.Go(func() { who.write(runs[i]) })
	}
	people[0].seeIn(".cm-content", "two firms")
	must(n.editor.Put(t.Context(), testnet.Doc(draft), strings.NewReader(strings.Replace(start, "4", "nearly 5", 1)), client.WriteOptions{Base: first.Version, Fork: true}))(t)
	typing.Wait()
	text := n.agree(t, people)
	wantRuns(t, text, "It cost nearly 5 million.\n\nNotes: ", "\n", runs...)
	n.wantNoCopy(t)

	// Someone who comes later builds the same state, and can go on from it.
	late := open(t, n.reporter)
	late.click("draft.md")
	late.caretAfter("million.")
	late.write(" Or more.")
	people[1].editorReads(strings.Replace(text, "million.", "million. Or more.", 1))
}

func TestEditsMadeApartToOneSentenceAreAConflict(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "# Verdict\r\n\r\nThe director was cleared.\r\n\r\nMore to come.\r\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.cut()
	a.caretAfter("was ")
	a.write("not ")
	a.see("On this device only")
	a.inspect("offline")
	b.selectText("cleared", 0)
	b.write("convicted")
	b.see("Saved on all hosts")
	mend()
	for _, who := range people {
		who.see("while apart that do not merge")
	}
	wordings := []string{"# Verdict\n\nThe director was not cleared.\n\nMore to come.\n", "# Verdict\n\nThe director was convicted.\n\nMore to come.\n"}
	kept := slices.Index(wordings, a.editorText())
	if kept < 0 {
		t.Fatalf("the text is %q", a.editorText())
	}
	b.editorReads(wordings[kept])
	for _, version := range must(a.peer.Log(t.Context(), testnet.Doc(draft)))(t) {
		if text := string(must(a.peer.ReadAll(t.Context(), testnet.Doc(draft), version.Version))(t)); strings.Contains(text, "not conv") {
			t.Errorf("a version reads %q", text)
		}
	}
	a.inspect("clash")

	// The conflict waits for whoever opens the document next.
	late := open(t, n.reporter)
	late.click("draft.md")
	late.resize(380, 740)
	late.click("Compare wordings")
	late.see("was not cleared", "was convicted")
	late.inspect("phone-wordings")
	late.click("Use the copy’s wording")
	late.submit("Finish, and delete the copy")
	n.editor.AwaitText(draft, strings.ReplaceAll(wordings[1-kept], "\n", "\r\n"))
	for _, page := range []*tab{a.tab, b.tab, late} {
		page.seeNo(".banner", "while apart")
	}
}

func TestALinkThatDiesInSilenceCountsAsApart(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typistsWithSlack(t, 0, "It cost 4 million.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.stall()
	a.caretAfter("cost 4")
	a.write("0")
	b.selectText("million", 0)
	b.write("billion")
	time.Sleep(4 * time.Second) // people who hear of each other within 3 are typing together
	mend()
	b.see("while apart that do not merge")
	if text := n.agree(t, people); text != "It cost 40 million.\n" && text != "It cost 4 billion.\n" {
		t.Errorf("the text is %q", text)
	}
}

func TestAReaderWatchesPeopleType(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Notes: \n", 100*time.Millisecond, "Courts desk", "Night desk")
	reader := open(t, n.hire(t, "Lawyer", n.editor, "Courier", client.Read))
	reader.click("draft.md")
	reader.click("Source")
	var typing sync.WaitGroup
	for _, who := range people {
		who.caretAfter("Notes: ")
	}
	for _, who := range people {
		typing.Go(func() { who.write(who.peer.Self.Name + " has the story, and more. ") })
	}
	typing.Wait()
	text := n.agree(t, people)
	reader.editorReads(text)
	reader.until(inEditor(`view.focus(); return true`))
	reader.press("x" + kb.Enter + kb.Backspace + kb.Backspace)
	reader.press("b", chromedp.ModifierCtrl)
	reader.editorReads(text)
	reader.see("Read only", "Saved")
}

// typeAcrossMove types while the draft is moved to Investigations, with no word of that until afterwards.
func (who typist) typeAcrossMove(n newsroom, after, keys string) {
	t := who.t
	who.caretAfter(after)
	mend := who.cut()
	must(n.editor.Move(t.Context(), testnet.Doc(draft), testnet.Doc("Courier/Investigations:draft.md"), client.WriteOptions{}))(t)
	who.press(keys)
	mend()
	who.see("What you had typed follows it")
}

func TestTypingInAMovedDocumentFollowsItAndDoesNotBringItBack(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, "One.\n", 0, "Courts desk")[0]
	must(n.editor.CreateGroup(ctx, "Courier/Investigations"))(t)
	n.editor.Share(a.peer, "Courier/Investigations", client.Write)
	const there = "Courier/Investigations:draft.md"
	a.typeAcrossMove(n, "One.", " Two.")
	n.editor.AwaitText(there, "One. Two.\n")
	// Anything more would be saved where the whole space reads it.
	a.until(inEditor(`view.focus(); return true`))
	a.press(" Three.")
	a.press("z", chromedp.ModifierCtrl)
	a.editorReads("One. Two.\n")
	a.seeNo("body", "Not saved")
	a.seeNo(".badge", "1")
	a.inspect("moved-while-typing")
	if listed := must(n.editor.List(ctx, "Courier", client.ListOptions{}))(t); len(listed) > 0 {
		t.Errorf("the space has %+v", listed)
	}
}

func TestTypingThatCannotFollowAMoveWaitsForReviewUntilTheDocumentIsErased(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, "One.\n", 0, "Courts desk")[0]
	must(n.editor.CreateGroup(ctx, "Courier/Investigations"))(t)
	there := testnet.Doc("Courier/Investigations:draft.md")
	a.typeAcrossMove(n, "One.", " Two.")
	b := open(t, n.editor)
	for _, who := range []*tab{a.tab, b} {
		who.click("Inbox")
		who.see("has a change that a move left behind")
		who.seeNo("body", "Download my text")
	}
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: there}))(t)
	for _, who := range []*tab{b, a.tab} {
		who.see("Nothing waits for you")
	}
}

func TestARestoreTakesEffectWhileAColleagueTypes(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	a := n.typists(t, "The port paid.\n", 0, "Courts desk")[0]
	first := must(n.editor.Stat(ctx, testnet.Doc(draft)))(t)
	a.caretAfter("paid.")
	a.press(" A clerk says")
	n.editor.AwaitText(draft, "The port paid. A clerk says\n")
	mend := a.stall() // so that the restore and her next words cross
	must(n.editor.Restore(ctx, testnet.Doc(draft), first.Version, client.WriteOptions{}))(t)
	a.write(" more")
	a.peer.AwaitText(draft, "The port paid. A clerk says more\n")
	mend()
	a.editorReads("The port paid. more\n")
	n.editor.AwaitText(draft, "The port paid. more\n")
	n.wantNoCopy(t)
}

func TestOneCorrectionMadeTwiceApartIsMadeOnce(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "The harbr is shut.\n", 0, "Courts desk", "Night desk")
	mend := people[0].cut()
	for _, who := range people {
		who.caretAfter("harb")
		who.write("o")
	}
	people[0].see("On this device only")
	mend()
	testnet.Eventually(t, "the versions to meet", func() error {
		if log := must(n.editor.Log(t.Context(), testnet.Doc(draft)))(t); len(log[0].Parents) < 2 {
			return fmt.Errorf("there are %d versions", len(log))
		}
		return nil
	})
	wantRuns(t, n.agree(t, people), "The harbor is shut.\n", "")
	n.wantNoCopy(t)
}

func TestOfflineTypingReachesEveryReaderWithNoBrowserOpen(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "One.\n\nTwo.\n", 0, "Courts desk", "Night desk")
	var mends []func()
	for i, who := range people {
		mends = append(mends, who.cut())
		who.caretAfter([]string{"One.", "Two."}[i])
		who.write(" More.")
		who.see("On this device only")
		who.leave()
	}
	for _, mend := range mends {
		mend()
	}
	for _, reader := range []*testnet.Peer{n.reporter, people[0].peer, people[1].peer} {
		reader.AwaitText(draft, "One. More.\n\nTwo. More.\n")
	}
}

// To its peer, a page that gets no CPU is like one that was closed. The plain write has the peer derive edits as the pages do.
func TestRunsAtOnePointStayWholeWhenNoPageJoinsThem(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	const start = "It cost <4> \"million\" 🚢.\n\nLead. End.\n"
	people := n.typists(t, start, 0, "Editor of the day", "Courts desk", "Labour desk")
	runs := []string{"The mayor said no. The ma", "The union will strike. ", "The café is shut. "}
	var mends []func()
	for i, who := range people {
		mends = append(mends, who.cut())
		who.caretAfter("Lead. ")
		who.write(runs[i])
		who.peer.AwaitText(draft, strings.Replace(start, "End", runs[i]+"End", 1))
		who.leave()
	}
	corrected := strings.Replace(start, "4", "5", 1)
	n.editor.Write(draft, corrected, client.Saved)
	var text string
	for i, mend := range mends {
		mend()
		testnet.Eventually(t, "a peer to join the versions", func() error {
			doc := must(n.editor.Stat(t.Context(), testnet.Doc(draft)))(t)
			text = string(must(n.editor.ReadAll(t.Context(), testnet.Doc(draft), doc.Version))(t))
			if n.wantNoCopy(t); t.Failed() {
				t.FailNow()
			} else if len(doc.Concurrent) > 0 || !strings.Contains(text, runs[i]) {
				return fmt.Errorf("the text is %q", text)
			}
			return nil
		})
	}
	wantRuns(t, text, strings.TrimSuffix(corrected, "End.\n"), "End.\n", runs...)
}

func TestUndoTakesBackOnesOwnPhrase(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "One.\n\nTwo.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	a.caretAfter("Two.")
	a.press(" This stays.")
	a.caretAfter("One.")
	a.press(" This goes again.")
	// With only " This goes" there, the colleague would type at the very point of " again.", and either may come first.
	b.editorReads("One. This goes again.\n\nTwo. This stays.\n")
	b.caretAfter("goes")
	b.press(" MINE")
	a.editorReads("One. This goes MINE again.\n\nTwo. This stays.\n")
	a.press("z", chromedp.ModifierCtrl)
	b.editorReads("One. MINE\n\nTwo. This stays.\n")
	a.press("y", chromedp.ModifierCtrl)
	b.editorReads("One. This goes MINE again.\n\nTwo. This stays.\n")
}

func TestAColleaguesPasteDoesNotMoveTheLineBeingTyped(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Top.\n\nMiddle.\n\nMine.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	caretTop := func() float64 {
		return must(evaluate[float64](a.tab, inEditor(`
			for (let i = 0; i < 3; i++) await new Promise(requestAnimationFrame);
			return view.coordsAtPos(view.state.selection.main.head).top`)))(t)
	}
	for _, width := range []int64{1360, 380} {
		a.resize(width, 740)
		for _, paragraphs := range []int{1, 200} {
			a.caretAfter("Mine.")
			a.press("x")
			b.editorReads(a.editorText())
			before := caretTop()
			b.caretAfter("Middle.")
			b.paste(strings.Repeat("\n\n"+strings.Repeat("The port paid three times its own estimate. ", 5), paragraphs))
			want := b.editorText()
			n.reporter.AwaitText(draft, b.editorText())
			a.editorReads(want)
			if after := caretTop(); math.Abs(after-before) > 2 {
				t.Errorf("at width %d, %d paragraphs moved the line from %.0f to %.0f", width, paragraphs, before, after)
			}
		}
	}
}

func TestAColleaguesCaretIsShownWhereTheyType(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, story, 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	const caretIsAfter = `
		const flag = document.querySelector('.caret[data-name="Night desk"]');
		return Boolean(flag) && text.slice(0, view.posAtDOM(flag)).endsWith(args[0])`
	b.caretAfter("only bidder.")
	b.write(" It was signed in a week.")
	a.until(inEditor(caretIsAfter), "in a week.")
	a.caretAfter("by the Courier.")
	a.write(" It has not said why.")
	a.until(inEditor(caretIsAfter), "in a week.")
	a.see("Saved on all hosts")
	a.inspect("carets")
	a.resize(380, 740)
	a.theme("dark")
	a.inspect("phone-carets")
}

func TestTypingInAPassageThatAColleagueDeletesGivesANotice(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Lead. The source is a clerk. End.\n", 250*time.Millisecond, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	a.caretAfter("is a ")
	b.caretAfter("clerk. ")
	mend := a.stall() // so that neither has the other's edit before making their own
	var typing sync.WaitGroup
	typing.Go(func() { b.write(strings.Repeat(kb.Backspace, len("The source is a clerk. "))) })
	a.write("senior ")
	typing.Wait()
	mend()
	a.see("deleted the passage that you were typing in")
	a.inspect("undercut")
	if text := n.agree(t, people); strings.Contains(text, "clerk") {
		t.Errorf("the text is %q", text)
	}
}

func TestEditingStateHoldsNoDeletedText(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "Our source, Clerk Seven, spoke.\n", 0, "Courts desk")[0]
	a.selectText("Clerk Seven", 0)
	a.paste("a clerk in Room Nine")
	a.selectText(" in Room Nine", 0)
	a.press(kb.Backspace)
	a.peer.AwaitText(draft, "Our source, a clerk, spoke.\n")
	// A save on a plain version has the whole state, so it shows all that is kept of the past.
	a.peer.Write(draft, "Our source, a clerk, spoke at length.\n", client.Saved)
	a.caretAfter("length.")
	a.press("!")
	a.peer.AwaitText(draft, "Our source, a clerk, spoke at length.!\n")
	var state []byte
	for _, step := range must(a.peer.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t).Steps {
		state = append(state, step.Update...)
	}
	if got := string(state); !strings.Contains(got, "a clerk") || strings.Contains(got, "Seven") || strings.Contains(got, "Nine") {
		t.Errorf("the state is %q", got)
	}
}

func TestEditsThatDoNotMatchTheTextAreNotShown(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "One.\n", 0, "Courts desk")[0]
	for i, update := range []string{"\x00\x00", "\xff\xff\xff not an update"} {
		held := must(n.editor.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t)
		text := fmt.Sprintf("What readers get, %d.", i)
		must(n.editor.SaveTyped(t.Context(), client.TypedSave{
			Doc: client.Doc{Scope: "Courier", Resource: held.Document.Resource}, Base: held.Base, Origin: held.Origin,
			Text: text, Update: []byte(update), Whole: true, Since: time.Now(),
		}))(t)
		a.editorReads(text)
		a.caretAfter(text)
		a.press(" More.")
		n.editor.AwaitText(draft, text+" More.")
	}
}

func TestNotSavedIsInSightOnAPhone(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, strings.Repeat(story, 10)+"The end.", 0, "Courts desk")[0]
	a.resize(360, 640)
	a.caretAfter("The end.")
	a.peer.Stop()
	a.press(" More.")
	for _, words := range []string{"Not saved", "Download my text"} {
		a.until(`words => [...document.querySelectorAll('.state, button')].some(el => {
			const box = el.getBoundingClientRect();
			return el.innerText === words && el.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2));
		})`, words)
	}
	a.inspect("phone-unsaved")
}
