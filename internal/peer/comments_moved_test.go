package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestCommentsGoWithAMovedParagraphAndNotToItsReplacement(t *testing.T) {
	const (
		ferry  = "The ferry to the island stopped running on a wet morning in March.\n\n"
		nora   = "Nora Pell has queued for a small launch ever since, and has lost 4,000 pounds.\n\n"
		report = "A report on the ramp is expected before the summer.\n\n"
		other  = "The school on the hill has a new roof, which the town paid for.\n\n"
	)
	c, doc := newTip(t), testnet.Doc(tip)
	c.rewrite(c.ana, ferry+nora+report)
	quotes := map[string]string{}
	for _, quote := range []string{"Nora Pell", "small launch", "4,000 pounds", "island stopped running"} {
		quotes[must(c.ana.Comment(t.Context(), client.CommentRequest{Doc: doc, Text: "Sure?", Passage: &client.Passage{Quote: quote}}))(t).Thread] = quote
	}
	c.rewrite(c.ana, other+report+nora)
	for _, thread := range must(c.ana.Comments(t.Context(), doc))(t).Threads {
		if quote := quotes[thread.ID]; thread.Detached != strings.Contains(ferry, quote) || !thread.Detached && thread.Passage.Quote != quote {
			t.Errorf("the comment on %q is at %+v", quote, thread.Passage)
		}
	}
}

func TestASuggestionInAScriptWithoutSpacesOutlastsAnEditOfItsSentence(t *testing.T) {
	c := newTip(t)
	c.rewrite(c.ana, "维修需要一个月的时间。\n")
	id := suggest(t, c.ana, tip, "一个月", "六周")
	c.rewrite(c.ana, "这次维修需要一个月的时间。\n")
	mustDecide(t, c.ana, tip, id, true)
	wantText(t, c.ana, tip, "这次维修需要六周的时间。\n")
}

func TestAQuoteMatchesAnyBlankAndARefusalNamesLineEnds(t *testing.T) {
	c, doc := newTip(t), testnet.Doc(tip)
	comment := client.CommentRequest{Doc: doc, Text: "Sure?", Passage: &client.Passage{Quote: "4 million"}}
	c.rewrite(c.ana, "It cost 4\u00a0million.\n")
	must(c.ana.Comment(t.Context(), comment))(t)
	if got := must(c.ana.Comments(t.Context(), doc))(t).Threads[0].Passage; got.Quote != "4\u00a0million" {
		t.Errorf("it is at %+v", got)
	}
	for _, text := range []string{"It cost 4 million.\r\nOr more.\n", "It cost 4 million.\rOr more.\r"} {
		c.rewrite(c.ana, text)
		if err := errorOf(c.ana.Comment(t.Context(), comment)); !strings.Contains(fmt.Sprint(err), "its lines end") {
			t.Errorf("in %q the answer is %v", text, err)
		}
	}
}
