package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func suggest(t *testing.T, p *testnet.Peer, doc, quote, replacement string) string {
	t.Helper()
	return must(p.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(doc), Passage: &client.Passage{Quote: quote}, Replacement: &replacement, Wait: client.Local}))(t).ID
}

func decide(t *testing.T, p *testnet.Peer, doc, thread string, accept bool) error {
	_, err := p.DecideSuggestion(t.Context(), client.DecideRequest{Doc: testnet.Doc(doc), Thread: thread, Accept: accept, Wait: client.Local})
	return err
}

func mustDecide(t *testing.T, p *testnet.Peer, doc, thread string, accept bool) {
	t.Helper()
	if err := decide(t, p, doc, thread, accept); err != nil {
		t.Fatal(err)
	}
}

func awaitSuggestion(t *testing.T, p *testnet.Peer, doc, id string, want client.SuggestionStatus) (found client.Thread) {
	t.Helper()
	testnet.Eventually(t, fmt.Sprint("the suggestion to be ", want, " for ", p.Self.Name), func() error {
		comments, err := p.Comments(t.Context(), testnet.Doc(doc))
		for _, found = range comments.Threads {
			if found.ID == id && found.Suggestion.Status == want {
				return nil
			}
		}
		return fmt.Errorf("there are %+v, %w", comments, err)
	})
	return found
}

func TestOnlyAWriterAcceptsASuggestion(t *testing.T) {
	c := newTip(t)
	lee := c.lawyer()
	paid, bid, own := suggest(t, lee, tip, "paid", "allegedly paid"), suggest(t, c.cat, tip, "Nobody else bid.", ""), suggest(t, lee, tip, "kept", "hid")
	windows := strings.ReplaceAll("Draft\n\n"+tipText, "\n", "\r\n")
	c.rewrite(c.ana, windows)
	awaitSuggestion(t, lee, tip, bid, client.SuggestionOpen)
	wantCode(t, decide(t, lee, tip, paid, true), client.CodeForbidden)
	wantCode(t, decide(t, lee, tip, bid, false), client.CodeForbidden)
	_, err := lee.ResolveThread(t.Context(), client.ResolveRequest{Doc: testnet.Doc(tip), Thread: bid})
	wantCode(t, err, client.CodeConflict)
	mustDecide(t, lee, tip, own, false)

	awaitSuggestion(t, c.ben, tip, paid, client.SuggestionOpen)
	awaitSuggestion(t, c.ben, tip, bid, client.SuggestionOpen)
	awaitSuggestion(t, c.ben, tip, own, client.SuggestionDeclined)
	mustDecide(t, c.ben, tip, paid, true)
	mustDecide(t, c.ben, tip, bid, false)
	for _, decided := range []string{paid, bid, own} {
		wantCode(t, decide(t, c.ben, tip, decided, true), client.CodeConflict)
	}
	lee.AwaitText(tip, strings.Replace(windows, "paid", "allegedly paid", 1))
	if got := awaitSuggestion(t, lee, tip, paid, client.SuggestionAccepted); !got.Resolved || got.Suggestion.Replacement != "allegedly paid" {
		t.Errorf("the thread is %+v", got)
	}
}

func TestBadSuggestionsAreRefused(t *testing.T) {
	c := newTip(t)
	for replacement, code := range map[string]client.Code{"paid": client.CodeInvalid, "a\x00b": client.CodeInvalid, strings.Repeat("x", 16<<10+1): client.CodeTooLarge} {
		_, err := c.ana.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Passage: &client.Passage{Quote: "paid"}, Replacement: &replacement})
		wantCode(t, err, code)
	}
	_, err := c.ana.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Replacement: new(string)})
	wantCode(t, err, client.CodeInvalid)
	wantCode(t, decide(t, c.ana, tip, c.comment(c.ana, "paid", "Sure?"), true), client.CodeInvalid)
}

func TestASuggestionBringsBackNoRemovedWords(t *testing.T) {
	c := newTip(t)
	first := c.stat(c.ana, tip)
	around := suggest(t, c.ana, tip, "The clerk Maria Lopez kept", "The clerk Maria Lopez says she kept")
	elsewhere := suggest(t, c.ana, tip, "Nobody else bid.", "Nobody else bid, said LOPEZ.")
	byHand := suggest(t, c.ana, tip, "invoices", "old invoices")
	innocent := suggest(t, c.ana, tip, "three times", "about three times")
	cut := strings.NewReplacer(" Maria Lopez", "", "invoices", "old invoices").Replace(tipText)
	c.rewrite(c.ana, cut)
	for _, erase := range []bool{false, true} {
		if erase {
			must(c.ana.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc(tip), Version: first.Version}))(t)
		}
		for _, id := range []string{around, elsewhere, byHand} {
			if id == elsewhere && !erase { // Everyone can still read the name, so accepting it would only ask.
				awaitSuggestion(t, c.ben, tip, id, client.SuggestionOpen)
				continue
			}
			got := awaitSuggestion(t, c.ben, tip, id, client.SuggestionOutdated)
			wantCode(t, decide(t, c.ben, tip, id, true), client.CodeConflict)
			if got.Resolved {
				t.Errorf("it is out of sight: %+v", got)
			}
		}
	}
	if strings.Contains(c.ana.Running.OpenRemarks(first), "Maria") {
		t.Error("a suggestion has a copy of the erased words")
	}
	mustDecide(t, c.ana, tip, innocent, true)
	c.ben.AwaitText(tip, strings.Replace(cut, "three", "about three", 1))
}

func TestASuggestionThatTwoAcceptApartIsInTheTextOnce(t *testing.T) {
	c := newTip(t)
	id := suggest(t, c.ben, tip, "paid", "allegedly paid")
	awaitSuggestion(t, c.ana, tip, id, client.SuggestionOpen)
	awaitSuggestion(t, c.cat, tip, id, client.SuggestionOpen)
	c.apart(func() { mustDecide(t, c.ana, tip, id, true) }, func() { mustDecide(t, c.ben, tip, id, true) })
	until(t, "the two to be joined", func() bool { return len(must(c.cat.Log(t.Context(), testnet.Doc(tip)))(t)) >= 3 })
	c.cat.AwaitText(tip, strings.Replace(tipText, "paid", "allegedly paid", 1))
	awaitSuggestion(t, c.cat, tip, id, client.SuggestionAccepted)
}

func TestAnAcceptanceThatCameTooLateDoesNotCount(t *testing.T) {
	c := newTip(t)
	id := suggest(t, c.ben, tip, "paid", "allegedly paid")
	c.apart(func() {
		must(c.ana.Grant(t.Context(), client.GrantRequest{Who: c.ben.Self.Card, Scope: "news", Level: client.Commenter}))(t)
	}, func() {
		mustDecide(t, c.ben, tip, id, true)
	})
	c.awaitReview(c.ana, 1)
	until(t, "the acceptance to arrive", func() bool { return remarksOn(c.ana, c.stat(c.ana, tip)) == 2 })
	awaitSuggestion(t, c.ana, tip, id, client.SuggestionOpen)
}

func TestAGuestsThreadsAreWithTheAdmins(t *testing.T) {
	t.Parallel()
	ctx, s, story := t.Context(), shareStory(t, client.Commenter), testnet.Doc(storyDoc)
	_, err := s.gus.Put(ctx, testnet.Doc(s.copy), strings.NewReader("mine"), local)
	wantCode(t, err, client.CodeForbidden)
	_, err = s.editor.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(s.copy), Text: "Ask Ines."})
	wantCode(t, err, client.CodeForbidden)
	must(s.editor.Comment(ctx, client.CommentRequest{Doc: story, Text: "Ask Ines."}))(t)

	id := suggest(t, s.gus, s.copy, "Two", "Allegedly two")
	if got := awaitSuggestion(t, s.editor, storyDoc, id, client.SuggestionOpen); got.Guest != "gus" || got.Passage.Quote != "Two" {
		t.Errorf("the editor sees %+v", got)
	}
	must(s.editor.Comment(ctx, client.CommentRequest{Doc: story, Thread: id, Text: "Agreed."}))(t)
	mustDecide(t, s.editor, storyDoc, id, true)
	s.reporter.AwaitText(storyDoc, "One.\n\nAllegedly two.\n\nThree.\n")
	s.gus.AwaitText(s.copy, "One.\n\nAllegedly two.\n\nThree.\n")
	threads := func(p *testnet.Peer, doc string) []client.Thread {
		return must(p.Comments(ctx, testnet.Doc(doc)))(t).Threads
	}
	until(t, "the reply", func() bool { return len(awaitSuggestion(t, s.gus, s.copy, id, client.SuggestionAccepted).Replies) == 1 })
	if got := threads(s.gus, s.copy); len(got) != 1 {
		t.Errorf("the guest sees %+v", got)
	}
	if slices.ContainsFunc(threads(s.reporter, storyDoc), func(t client.Thread) bool { return t.ID == id }) {
		t.Error("someone who is no admin reads the guest's group")
	}
	must(s.editor.EraseComment(ctx, client.EraseCommentRequest{Doc: story, Comment: id}))(t)
	until(t, "the thread to be erased", func() bool { return len(threads(s.gus, s.copy)) == 0 })
}

func TestASuggestionStaysWithItsOwnPassage(t *testing.T) {
	const line, end = "The prosecutor says that he has not been charged with any offence.\n\n", "The trial begins in May.\n"
	const smith, jones = "## Alan Smith\n\n" + line, "## Bert Jones\n\n" + line
	for name, e := range map[string]struct {
		before, after string
		want          client.SuggestionStatus
	}{
		"its section is cut":           {smith + jones + end, smith + end, client.SuggestionOutdated},
		"another takes its place":      {jones + end, smith + end, client.SuggestionOutdated},
		"its paragraph names another":  {"Jones was held. " + line, "Smith was held. " + line, client.SuggestionOutdated},
		"so does the one before":       {"Police held Jones.\n\n" + line, "Police held Smith.\n\n" + line, client.SuggestionOutdated},
		"words above it are corrected": {"## Backgrund\n\nHowever it began on Monday. " + line, "## Background\n\nYet it began on Tuesday. " + line, client.SuggestionOpen},
		"the other section is cut":     {smith + jones + end, jones + end, client.SuggestionOpen},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTip(t)
			c.rewrite(c.ana, e.before)
			passage := &client.Passage{Quote: "has not been charged with any offence", Occurrence: strings.Count(e.before, line)}
			id := must(c.ana.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Passage: passage, Replacement: new("has been charged with fraud")}))(t).Thread
			c.rewrite(c.ana, e.after)
			awaitSuggestion(t, c.ana, tip, id, e.want)
			if err := decide(t, c.ana, tip, id, true); (err == nil) != (e.want == client.SuggestionOpen) {
				t.Errorf("accepting it gives %v", err)
			}
		})
	}
}

func TestASuggestionWithANameThatCameAndWentAfterItAsks(t *testing.T) {
	c := newTip(t)
	id := suggest(t, c.ana, tip, "Nobody else", "Petrov alone")
	c.rewrite(c.ana, tipText+"\nAsk Petrov.\n")
	c.rewrite(c.ana, tipText)
	mustDecide(t, c.ana, tip, id, true)
	if q := c.awaitQuestion(c.ana, tip); !q.Holds || !slices.Contains(q.Words, "Petrov") {
		t.Errorf("the question is %+v", q)
	}
}

func TestASuggestionBringsBackNoErasedNameThatCameAndWentAfterIt(t *testing.T) {
	c := newTip(t)
	id := suggest(t, c.ana, tip, "Nobody else", "Petrov alone")
	c.rewrite(c.ana, tipText+"\nAsk Petrov.\n")
	named := c.stat(c.ana, tip)
	c.rewrite(c.ana, tipText)
	awaitSuggestion(t, c.ana, tip, id, client.SuggestionOpen)
	must(c.ana.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc(tip), Version: named.Version}))(t)
	wantCode(t, decide(t, c.ana, tip, id, true), client.CodeConflict)
}
