package peer_test

import (
	"fmt"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// Ben cuts the name offline, and Ana trims more words than he does.
func TestOfTwoFilesThatCannotBeBlankedTheOneWithoutTheNameWins(t *testing.T) {
	const table, more = "news:bills.csv", " over a very long lunch"
	for name, c := range map[string]struct{ form, endsAt string }{
		"within a sentence":  {"bill,note\n1,seen by %s at the port%s\n", table},
		"opening a sentence": {"bill,note\n1,%s saw it at the port%s\n", table},
		"the file has moved": {"bill,note\n1,seen by %s at the port%s\n", "news/desk:bills.csv"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withGroups("desk")
			first, his := fmt.Sprintf(c.form, "Marabel", more), fmt.Sprintf(c.form, "someone", more)
			n.ana.Write(table, first, client.Saved)
			n.ben.AwaitText(table, first)
			n.apart(func() {
				if n.ana.Write(table, fmt.Sprintf(c.form, "Marabel", ""), client.Saved); c.endsAt != table {
					hand{T: t, p: n.ana, wait: client.Saved, at: table}.do("mv " + c.endsAt)
				}
			}, func() { n.ben.Write(table, his, client.Local) })
			n.awaitJoined(n.ana, c.endsAt, his)
		})
	}
}

func TestANameThatWasChangedBeforeAMoveToMoreReadersIsBlankedThere(t *testing.T) {
	for want, accepts := range map[string]bool{"clerk.md": true, "marabel.md": false} {
		t.Run(want, func(t *testing.T) {
			n := newColleagues(t)
			n.withGroups("ready")
			n.ana.Share(testnet.Device(t, "Dan", n.host), "news/ready", client.Read)
			n.ana.Write("news:marabel.md", draft, client.Saved)
			n.ben.AwaitText("news:marabel.md", draft)
			var renamed client.Written
			whileOffline(n.ben, func() {
				renamed = must(n.ben.Move(t.Context(), testnet.Doc("news:marabel.md"), testnet.Doc("news:clerk.md"), local))(t)
			})
			hand{T: t, p: n.ana, wait: client.Saved, at: "news:marabel.md"}.do("mv news/ready:marabel.md")
			n.ben.Start()
			n.ana.AwaitText("news/ready:[...].md", draft)
			decide, opts := n.ben.Decline, local
			if accepts {
				decide, opts = n.ben.Accept, agreed
			}
			must(decide(t.Context(), client.Doc{Scope: "news", Resource: renamed.Resource}, renamed.Version, opts))(t)
			n.ana.AwaitText("news/ready:"+want, draft)
		})
	}
}

func TestADeclineThatOvertakesTheCarryingOfItsEditLeavesNoBlank(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.withGroups("ready")
		n.ana.Share(testnet.Device(t, "Dan", n.host), "news/ready", client.Read)
		n.ana.Write("news:marabel.md", draft, client.Saved)
		n.ben.AwaitText("news:marabel.md", draft)
		old := located(t, n.ben, "news:marabel.md")
		whileOffline(n.ben, func() {
			must(n.ben.Move(t.Context(), testnet.Doc("news:marabel.md"), testnet.Doc("news:clerk.md"), local))(t)
		})
		hand{T: t, p: n.ana, wait: client.Saved, at: "news:marabel.md"}.do("mv news/ready:marabel.md")
		n.ben.Start().AwaitText("news/ready:[...].md", draft)

		settler := n.ben.Running.Documents.Settler()
		must(0, settler.Follow(t.Context(), old.Scope, old.Resource, func(edit vault.Entry) bool {
			must(settler.Decline(t.Context(), old.Scope, old.Resource, edit.Version))(t)
			return true
		}))(t)
		must(n.ben.Stat(t.Context(), testnet.Doc("news/ready:marabel.md")))(t)
	})
}
