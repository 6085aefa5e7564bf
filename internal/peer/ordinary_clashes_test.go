package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestTwoCorrectionsOfANameAreBothMadeAndMarked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const hers, his, both = "The mayor, Kari Nielsen, left.", "The mayor, Karin Nilsen, left.", "The mayor, Karin Nielsen, left."
		c := colleaguesIn(t)
		base := c.begin("The mayor, Kari Nilsen, left.")
		c.fork(c.ana, base, hers)
		c.fork(c.ana, base, his)
		c.awaitTexts(c.ben, both, "copy: "+hers, "copy: "+his)
		if q := c.awaitQuestion(c.ben, "news:story.md"); !slices.Equal(q.Sentences, []string{both}) {
			t.Errorf("the question is %+v", q)
		}
	})
}

func TestARewordingBesideACorrectedDayHoldsNothing(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const story, other = "The board met in private on Tuesday and awarded the contract.\n", "The bishops met in private last year, and said nothing.\n"
		c := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", c.host)
		base := c.begin(story)
		c.fork(c.ana, base, "The board met behind closed doors on Tuesday, where it awarded the contract.\n")
		c.fork(c.ana, base, edited(story, "Tuesday", "Wednesday"))
		if q := c.awaitQuestion(c.ana, "news:story.md"); q.Holds {
			t.Errorf("the question is %+v", q)
		}
		granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t)
		must(dan.Join(t.Context(), granted.Link))(t)
		c.ana.Write("news:church.md", other, client.Saved)
		dan.AwaitText("news:church.md", other)
		dan.AwaitText("news:story.md", "The board met behind closed doors on Wednesday, where it awarded the contract.\n")
	})
}

func TestAClashHoldsOnlyTheStoriesThatHaveItsPhrase(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const story, other = "The board met in private on Tuesday and awarded the contract.\n", "The bishops spoke in private last year, and said nothing.\n"
		c := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", c.host)
		base := c.begin(story)
		c.fork(c.ana, base, "The board met behind closed doors on Tuesday, where it awarded the contract.\n")
		c.fork(c.ana, base, "The board met in private on that morning and awarded the contract.\n")
		if q := c.awaitQuestion(c.ana, "news:story.md"); !q.Holds || !slices.Equal(q.Words, []string{"private"}) {
			t.Fatalf("the question is %+v", q)
		}
		granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t)
		must(dan.Join(t.Context(), granted.Link))(t)
		c.ana.Write("news:church.md", other, client.Saved)
		dan.AwaitText("news:church.md", other)
		c.ana.Write("news:notes.md", "Check this: the board met in private on some day.\n", client.Saved)
		c.wantClosedTo(dan, "news:notes.md")
	})
}

func TestAReaderIsToldOfTheDocumentsThatWaitForReview(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const doc = "news:story.md"
		c, ctx := colleaguesIn(t), t.Context()
		dan := testnet.Device(t, "Dan", c.host)
		c.ana.Write("news:other.md", draft, client.Saved)
		c.ana.Write("news:gone.md", draft, client.Saved)
		must(c.ana.Remove(ctx, testnet.Doc("news:gone.md"), local))(t)
		base := c.begin("We met Robin.\n\nEnd.\n")
		c.fork(c.ana, base, "We met a clerk.\n\nEnd.\n")
		c.fork(c.ana, base, "We met Robin.\n\nEnd. Ask Robin.\n")
		q := c.awaitQuestion(c.ana, doc)
		must(dan.Join(ctx, must(c.ana.Grant(ctx, client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t).Link))(t)
		dan.AwaitText("news:other.md", draft)
		want := func(p *testnet.Peer, held int) {
			t.Helper()
			until(t, fmt.Sprint(p.Self.Name, " to lack ", held), func() bool {
				scope := must(p.Resolve(ctx, "news"))(t)
				_, err := p.ReadAll(ctx, testnet.Doc("news:never.md"), "")
				return scope.HeldBack == held && strings.Contains(err.Error(), "review") == (held > 0) && must(p.Status(ctx))(t).Spaces[0].HeldBack[scope.Scope] == held
			})
		}
		want(dan, 1)
		want(c.ben, 0)
		c.ana.Write(doc, "We met a clerk.\n\nEnd. Ask Robin again.\n", client.Saved)
		c.wantClosedTo(dan, doc)
		want(dan, 1)
		must(c.ana.Answer(ctx, client.AnswerRequest{Doc: testnet.Doc(doc), Questions: []string{q.ID}}))(t)
		dan.AwaitText(doc, "We met a clerk.\n\nEnd. Ask Robin again.\n")
		want(dan, 0)
	})
}

func TestAnyNumberOfWritersMergeSaveAfterSave(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		const writers, rounds = 7, 3
		story := func(saves func(writer int) int) (text string) {
			for w := range writers {
				text += fmt.Sprintf("The part of writer%d begins.", w)
				for n := range saves(w) {
					text += fmt.Sprintf(" Here is note%dx%d.", w, n)
				}
				text += "\n\n"
			}
			return strings.TrimSuffix(text, "\n")
		}
		c := colleaguesIn(t)
		c.begin(story(func(int) int { return 0 }))
		c.ben.Stop()
		c.cat.Stop()
		bases := slices.Repeat([]string{c.stat(c.ana, "news:story.md").Version}, writers)
		for round := 1; round <= rounds; round++ {
			c.ana.Stop()
			c.ana.Config.NoSettling = true
			c.ana.Start()
			for w := range bases {
				bases[w] = c.fork(c.ana, bases[w], story(func(writer int) int { return map[int]int{w: round}[writer] }))
			}
			must(c.ana.Settle(t.Context(), testnet.Doc("news:story.md"), local))(t)
			c.awaitTexts(c.ana, story(func(int) int { return round }))
		}
	})
}
