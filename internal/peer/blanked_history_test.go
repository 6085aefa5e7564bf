package peer_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAWriterAtTheNewPlaceReadsTheHistoryWithoutALateRedactionsName(t *testing.T) {
	slow.Test(t)
	const (
		there     = "wide:story.md"
		named     = "The tip came from Ivan Petrov on Monday.\n\nThe port paid three times the price.\n\nThe court has the file.\n"
		interview = "\nA long interview.\n"
	)
	blanked := strings.Replace(named, "Ivan Petrov", "[...]", 1)
	for _, route := range []string{"copy", "move"} {
		for _, edit := range []struct{ from, to, shown string }{
			{"Ivan Petrov", "a clerk", blanked},
			{"Ivan Petrov", "[...]", blanked},
			{"Monday", "Tuesday", named},
			{"three times", "twice", named},
			{"the file.", "the file now.", named},
		} {
			testnet.RunVirtual(t, fmt.Sprint(route, " ", edit.to), func(t *testing.T) {
				c, ctx, yes := colleaguesIn(t), t.Context(), client.WriteOptions{Consent: client.Consent{Confirmed: true}}
				dan, doc := testnet.Device(t, "Dan", c.host), testnet.Doc(there)
				c.withWide()
				c.ana.Share(dan, "wide", client.Write)
				c.begin(named)
				whileOffline(c.ben, func() { c.ben.Write("news:story.md", edited(named, edit.from, edit.to), client.Local) })
				time.Sleep(time.Minute)
				if route == "move" {
					must(c.ana.Move(ctx, testnet.Doc("news:story.md"), doc, yes))(t)
				} else {
					must(c.ana.Copy(ctx, client.Selection{Doc: testnet.Doc("news:story.md")}, doc, client.WriteOptions{BringBack: true, Consent: yes.Consent}))(t)
				}
				c.cat.AwaitText(there, named)
				long := c.cat.Write(there, named+interview, client.Replicated)
				must(c.cat.Comment(ctx, client.CommentRequest{Doc: doc, Text: "Who?", Passage: &client.Passage{Quote: "from Ivan Petrov"}}))(t)
				last := c.cat.Write(there, named+"\nA summary.\n", client.Replicated)
				c.ben.Start()
				time.Sleep(2 * time.Minute)

				if log, whole := must(dan.Log(ctx, doc))(t), must(c.cat.Log(ctx, doc))(t); len(log) != len(whole) {
					t.Errorf("Dan is shown %d versions of %d", len(log), len(whole))
				}
				for p, want := range map[*testnet.Peer]string{dan: edit.shown, c.cat: named, c.ana: named} {
					if got := string(must(p.ReadAll(ctx, doc, long.Version))(t)); got != want+interview {
						t.Errorf("%s reads %q", p.Self.Name, got)
					}
				}
				must(c.ana.Erase(ctx, eraseOf(there, last.Version)))(t)
				time.Sleep(time.Minute)
				must(dan.Restore(ctx, doc, long.Version, client.WriteOptions{}))(t)
				c.cat.AwaitText(there, edit.shown+interview)
				all := wordsFor(t, dan, "wide") + string(must(json.Marshal(must(dan.Comments(ctx, doc))(t)))(t))
				if strings.Contains(all, "Petrov") != (edit.shown == named) {
					t.Errorf("Dan is shown %s", all)
				}
			})
		}
	}
}
