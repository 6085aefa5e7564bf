package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// Ana redacts Robert while Ben, who is away, writes about Bob.
func TestANewNameThatCrossedARedactionReachesNobodyNewUntilAnswered(t *testing.T) {
	const named, more = "The board met.\n\nWe spoke to Robert there.\n\nThe end.\n", "\nWe rang Bob today.\n"
	clean := strings.Replace(named, "Robert", "a clerk", 1)
	for _, then := range []string{"nothing", "a newcomer", "an erasure", "a move"} {
		testnet.RunVirtual(t, then, func(t *testing.T) {
			c, doc := colleaguesIn(t), "news:story.md"
			dan := testnet.Device(t, "Dan", c.host)
			c.withProbe(c.ben, client.Write)
			base := c.begin(named)
			c.returning(func() {
				c.ana.Write(doc, clean, client.Replicated)
				switch then {
				case "a newcomer":
					c.letInWithoutHistory(dan, clean)
				case "an erasure":
					c.eraseVersion(base)
				case "a move":
					c.moveIntoProbe()
					doc = movedStory
				}
			}, named+more)
			c.ana.AwaitText(doc, clean+more)
			q := c.awaitQuestion(c.ana, doc)
			if !q.Holds || !slices.Equal(q.Words, []string{"Bob"}) {
				t.Fatalf("the question is %+v", q)
			}
			if then == "a move" {
				return
			} else if then != "a newcomer" {
				granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Scope: "news", Who: dan.Self.Card, Level: client.Read, NoHistory: true}))(t)
				must(dan.Join(t.Context(), granted.Link))(t)
			}
			c.settled(c.ben)
			c.wantNoCurrentText(dan, "Bob")
			must(c.ana.Answer(t.Context(), client.AnswerRequest{Doc: testnet.Doc(doc), Questions: []string{q.ID}}))(t)
			dan.AwaitText(doc, clean+more)
		})
	}
}
