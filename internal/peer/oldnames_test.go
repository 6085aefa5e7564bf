package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAGuestsCopyLosesTheTitleThatItsOriginalHasLost(t *testing.T) {
	for name, next := range map[string]string{"only renamed": "", "edited": draft + "More.\n", "held back": draft + "\x00\xff"} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			old, renamed, gus := testnet.Doc("news:Ines.md"), testnet.Doc("news:port/Interview.md"), testnet.Device(t, "Gus", c.host)
			first := c.ana.Write(old.String(), draft, client.Saved)
			shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: old, Who: gus.Self.Card, Level: client.Read}))(t)
			must(gus.Join(ctx, shared.Link))(t)
			gus.AwaitText(shared.Group+":Ines.md", draft)
			his := client.Doc{Scope: shared.Group, Resource: c.stat(gus, shared.Group+":Ines.md").Resource}
			must(c.ana.Move(ctx, old, renamed, unasked))(t)
			if next != "" {
				c.ana.Write(renamed.String(), next, client.Saved)
			}
			until(t, "the guest to get the new title", func() bool {
				doc, _ := gus.Stat(ctx, his)
				return doc.Path == "Interview.md"
			})
			must(c.ana.Erase(ctx, eraseOf(renamed.String(), first.Version)))(t)
			until(t, "the guest's history to lose the old one", func() bool {
				stored := sharedStory{gus: gus, copy: shared.Group + ":Interview.md"}.stored(t)
				return len(stored) > 0 && !strings.Contains(fmt.Sprint(stored), "Ines")
			})
			want := 1
			if name == "held back" { // He has no text left to be shown, and the copy is not called deleted.
				want = 0
			}
			until(t, "the guest's listing", func() bool { // The erasure and the taking back of the text reach him in either order.
				docs := must(gus.List(ctx, shared.Group, client.ListOptions{Deleted: true}))(t)
				if strings.Contains(fmt.Sprint(docs), "Ines") {
					t.Fatalf("the guest lists %+v", docs)
				}
				return len(docs) == want
			})
		})
	}
}

func TestAPublicationGoesOutUnderNoNameThatItsStoryHasLost(t *testing.T) {
	for name, x := range map[string]struct {
		before, erased bool
		as, want       string
	}{
		"an earlier version":              {want: "port.md"},
		"after a withdrawal":              {before: true, want: "port.md"},
		"under a name that was chosen":    {before: true, as: "news.md", want: "news.md"},
		"when the old name is not proven": {before: true, erased: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx, old, renamed := newPaper(t), t.Context(), testnet.Doc("paper:Ines.md"), testnet.Doc("paper:port.md")
			first, again := n.editor.Write(old.String(), "The port paid twice.", client.Saved), client.PublishRequest{Doc: renamed}
			if x.before {
				must(n.editor.Publish(ctx, client.PublishRequest{Doc: old, As: x.as}))(t)
				must(n.editor.Withdraw(ctx, client.WithdrawRequest{Doc: old}))(t)
			} else {
				again.Version = first.Version
			}
			if must(n.editor.Move(ctx, old, renamed, unasked))(t); x.erased {
				must(n.editor.Erase(ctx, eraseOf(renamed.String(), first.Version)))(t)
				wantCode(t, errorOf(n.editor.Publish(ctx, again)), client.CodeInvalid)
			} else if got := must(n.editor.Publish(ctx, again))(t).Path; got != x.want {
				t.Errorf("it is public as %q", got)
			}
		})
	}
}
