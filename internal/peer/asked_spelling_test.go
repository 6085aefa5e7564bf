package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARedactedNameWhoseUmlautIsSpeltOutReachesNobodyNew(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const named, more = "Der Rat tagte.\n\nDie Akten kamen von Müller.\n\nEnde.\n", "\nMuellers Anwalt schweigt.\n"
		clean := strings.Replace(named, "Müller", "jemandem", 1)
		c := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", c.host)
		c.ana.Write(handleDoc, named, client.Saved)
		c.ben.AwaitText(handleDoc, named)
		whileOffline(c.ben, func() { c.ben.Write(handleDoc, named+more, client.Local) })
		c.ana.Write(handleDoc, clean, client.Saved)
		c.ben.Start()
		c.ana.AwaitText(handleDoc, clean+more)
		if q := c.awaitQuestion(c.ana, handleDoc); !slices.Equal(q.Words, []string{"Muellers", "Anwalt"}) {
			t.Fatalf("the question is %+v", q)
		}
		c.letInWithoutHistory(dan, draft)
		c.wantClosedTo(dan, handleDoc)
	})
}

func TestANicknameThatBeginsLikeAnErasedNameReachesNobodyNew(t *testing.T) {
	const doc, named = "news:story.md", "The dock paid twice.\n\nThe letters came from William Harcourt, a pilot.\n"
	for _, instead := range []string{"[...]", "a man"} {
		testnet.RunVirtual(t, instead, func(t *testing.T) {
			c := colleaguesIn(t)
			dan := testnet.Device(t, "Dan", c.host)
			c.ana.Write("news:other.md", draft, client.Saved)
			base := c.begin(named)
			whileOffline(c.ben, func() { c.ben.Write(doc, edited(named, "twice.", "twice. Will has since left."), client.Local) })
			c.ana.Write(doc, edited(named, "William Harcourt", instead), client.Replicated)
			c.eraseVersion(base)
			c.ben.Start()
			time.Sleep(time.Minute)
			open := must(c.ana.Questions(t.Context(), client.Doc{}))(t)
			if len(open) != 1 || !open[0].Holds || !slices.Equal(open[0].Words, []string{"Will"}) {
				t.Errorf("the questions are %+v", open)
			}
			granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t)
			must(dan.Join(t.Context(), granted.Link))(t)
			dan.AwaitText("news:other.md", draft)
			time.Sleep(time.Minute)
			c.wantNoCurrentText(dan, "Will")
		})
	}
}
