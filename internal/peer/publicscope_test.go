package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestThePublicScopeReachesNoMemberWithoutHistoryAndNoGuest(t *testing.T) {
	c, ctx, public := newColleagues(t), t.Context(), testnet.Doc("news/@public:story")
	dan, guest := testnet.Device(t, "Dan", c.host), testnet.Device(t, "Guest", c.host)
	must(c.ana.Put(ctx, public, strings.NewReader("the clerk"), confirmedAndSaved))(t)
	must(c.ana.Put(ctx, public, strings.NewReader("a source"), confirmedAndSaved))(t)
	c.ben.AwaitText(public.String(), "a source")
	shareWithoutHistory(t, c.ana, dan, "news")
	must(guest.Join(ctx, must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc("news:story.md"), Who: guest.Self.Card, Level: client.Read}))(t).Link))(t)

	at, link := located(t, c.ana, public.String()), must(c.ana.Publications(ctx, ""))(t)[0].Link
	for _, p := range []*testnet.Peer{dan, guest} {
		node := p.Running.Publishing.Node
		until(t, p.Self.Name+" to be in sync", func() bool { return node.SpaceFreshness(at.Scope.Space).State.Current() })
		if held := node.Reader.Documents(at.Scope.Space, at.Scope.ID); len(held) > 0 {
			t.Errorf("%s stores %d public documents", p.Self.Name, len(held))
		}
		if listed := must(p.Publications(ctx, ""))(t); len(listed) > 0 {
			t.Errorf("%s is shown %+v", p.Self.Name, listed)
		}
		_, err := p.Log(ctx, public)
		wantCode(t, err, client.CodeForbidden)
		if followed := must(p.Follow(ctx, link))(t); followed.Size != int64(len("a source")) {
			t.Errorf("by its link, %s gets %+v", p.Self.Name, followed)
		}
	}
}

func TestAWriterWithoutThePublicScopeMovesAndDeletesAnOriginal(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	dan, moved := testnet.Device(t, "Dan", n.host), testnet.Doc("paper/desk:story.md")
	n.editor.Write("paper:story.md", "A story.", client.Saved)
	link := n.publish("paper:story.md").Link
	must(n.editor.CreateGroup(ctx, "paper/desk"))(t)
	shareWithoutHistory(t, n.editor, dan, "paper")
	shareWithoutHistory(t, n.editor, dan, "paper/desk")
	isPublic := func(doc client.Doc) bool {
		_, err := dan.PublicCopy(ctx, doc)
		return err == nil
	}
	until(t, "Dan to know of the copy", func() bool { return isPublic(testnet.Doc("paper:story.md")) })
	if out := must(dan.Move(ctx, testnet.Doc("paper:story.md"), moved, confirmedAndSaved))(t); out.Takedown != nil || !isPublic(moved) {
		t.Fatalf("a move within the space lost the copy: %+v", out.Takedown)
	}

	n.editor.AwaitText(moved.String(), "A story.")
	must(n.editor.Withdraw(ctx, client.WithdrawRequest{Doc: testnet.Doc("paper/@public:story.md")}))(t)
	until(t, "Dan to know of the withdrawal", func() bool { return !isPublic(moved) })
	n.publish(moved.String())
	n.serves(link, "A story.")
	until(t, "Dan to know that it is up again", func() bool { return isPublic(moved) })
	if out := must(dan.Remove(ctx, moved, client.WriteOptions{Wait: client.Local}))(t); out.Takedown == nil || out.Takedown.Scope == "" {
		t.Fatalf("the deletion says %+v", out.Takedown)
	}
	n.serves(link, "")
}

func TestAnAdminWithoutHistoryIsSentNoReplacedPublicVersionAndCanErase(t *testing.T) {
	for name, end := range map[string]func(*testnet.Peer) error{
		"withdraw": func(p *testnet.Peer) error {
			_, err := p.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc("paper:story.md")})
			return err
		},
		"erase": func(p *testnet.Peer) error {
			_, err := p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("paper:story.md")})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newPaper(t), t.Context()
			dan, link := testnet.Device(t, "Dan", n.host), ""
			for _, text := range []string{"the clerk", "a source"} {
				n.editor.Write("paper:story.md", text, client.Saved)
				link = n.publish("paper:story.md").Link
			}
			n.serves(link, "a source")
			at := located(t, n.editor, "paper/@public:story.md")
			first := n.editor.Running.Publishing.Node.Reader.History(at.Scope.Space, at.Resource)[0].ID
			hasFirst := func(p *testnet.Peer) bool {
				it, err := p.Running.Publishing.Node.Reader.Item(at.Scope.Space, first)
				return err == nil && len(it.Sealed)+len(it.Blobs) > 0
			}
			must(dan.Join(ctx, must(n.editor.Grant(ctx, client.GrantRequest{Who: dan.Self.Card, Scope: "paper", Level: client.Admin, NoHistory: true}))(t).Link))(t)
			dan.AwaitText("paper/@public:story.md", "a source")
			if hasFirst(dan) || !hasFirst(n.host) {
				t.Fatal("Dan has the replaced text, or the host has not")
			}

			until(t, "Dan to know of the copy", func() bool { _, err := dan.PublicCopy(ctx, testnet.Doc("paper:story.md")); return err == nil })
			dan.Write("paper:story.md", "two sources", client.Saved)
			until(t, "Dan to get the signing key", func() bool {
				_, err := dan.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:story.md")})
				return err == nil
			})
			n.serves(link, "two sources")
			n.editor.Stop()
			if err := end(dan); err != nil {
				t.Fatal(err)
			}
			n.serves(link, "")
			until(t, "the text that Dan never had to be erased", func() bool { return !hasFirst(n.host) })
		})
	}
}
