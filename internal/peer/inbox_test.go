package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// awaitInbox waits for entries of the form "kind author path count text", in any order.
func awaitInbox(t *testing.T, p *testnet.Peer, want ...string) (inbox client.Inbox) {
	t.Helper()
	slices.Sort(want)
	testnet.Eventually(t, p.Self.Name+"'s inbox", func() (err error) {
		inbox, err = p.Inbox(t.Context(), client.InboxOptions{})
		var got []string
		for _, e := range inbox.Entries {
			got = append(got, strings.TrimSpace(fmt.Sprintf("%s %s %s %d %s", e.Kind, e.AuthorName, e.Path, e.Count, e.Text)))
		}
		if slices.Sort(got); err == nil && (!slices.Equal(got, want) || inbox.Unknown > 0) {
			err = fmt.Errorf("it has %q, and %d unknown", got, inbox.Unknown)
		}
		return err
	})
	return inbox
}

func readAll(t *testing.T, peers ...*testnet.Peer) {
	t.Helper()
	for _, p := range peers {
		must(p.MarkRead(t.Context(), client.MarkReadRequest{All: true}))(t)
	}
}

func TestEachPersonsInboxHasWhatIsForThem(t *testing.T) {
	c := newTip(t)
	lee := c.lawyer()
	readAll(t, c.ana, c.ben, c.cat, lee)

	question := c.comment(lee, "three times", "Can @ben prove it?")
	awaitInbox(t, c.ben, "mention Lee tip.md 1 Can @ben prove it?")
	awaitInbox(t, c.ana, "comment Lee tip.md 1 Can @ben prove it?")
	c.reply(c.ben, question, "Yes.")
	awaitInbox(t, lee, "reply Ben tip.md 1 Yes.")

	suggestion := suggest(t, lee, tip, "kept", "held")
	awaitInbox(t, c.cat, "suggestion Lee tip.md 1")
	before := c.stat(c.cat, tip).Version
	mustDecide(t, c.cat, tip, suggestion, true)
	awaitInbox(t, c.cat, "comment Ben tip.md 2 Yes.") // She has now written in it.
	change := awaitInbox(t, lee, "reply Ben tip.md 1 Yes.", "accepted Cat tip.md 1", "change Cat tip.md 1").Entries[2]
	if change.From != before || change.To != c.stat(c.cat, tip).Version {
		t.Errorf("the change is %+v", change)
	}
	if page := must(lee.Inbox(t.Context(), client.InboxOptions{Limit: 2}))(t); len(page.Entries) != 2 || page.More != 1 {
		t.Errorf("a page is %+v", page)
	}
}

func TestWhatIsReadOnOneDeviceIsReadOnAll(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	desktop := linkedDevice(t, c.cat)
	listed := awaitInbox(t, desktop, "change Ana story.md 1", "change Ana tip.md 1")
	c.rewrite(c.ana, "Shorter.\n")
	awaitInbox(t, desktop, "change Ana story.md 1", "change Ana tip.md 2")
	if marked := must(desktop.MarkRead(ctx, client.MarkReadRequest{Entries: []string{listed.Entries[0].ID, listed.Entries[1].ID}}))(t); marked.Read != 1 {
		t.Errorf("%d were marked, though one had grown", marked.Read)
	}
	awaitInbox(t, c.cat, "change Ana tip.md 2")
	readAll(t, c.cat)
	awaitInbox(t, desktop)

	// Ben writes before Cat reads Ana's next change, and his own arrives after that.
	for _, p := range []*testnet.Peer{desktop, c.cat, c.ana, c.host} {
		p.Stop()
	}
	c.ben.Write("news:story.md", "Written offline.\n", client.Local)
	c.ben.Stop()
	for _, p := range []*testnet.Peer{c.host, c.ana, c.cat} {
		p.Start()
	}
	c.ana.Write(tip, "Shortest.\n", client.Local)
	awaitInbox(t, c.cat, "change Ana tip.md 1")
	readAll(t, c.cat)
	c.ben.Start()
	awaitInbox(t, c.cat, "change Ben story.md 1")
}

func TestAnImportIsOneLineOfTheInbox(t *testing.T) {
	c := newTip(t)
	readAll(t, c.ben)
	for i := range 12 {
		c.ana.Write(fmt.Sprintf("news:leak/%02d.txt", i), "Page", client.Local)
	}
	awaitInbox(t, c.ben, "import Ana leak/00.txt 12")
	readAll(t, c.ben)
	c.ana.Write("news:leak/05.txt", "Another page", client.Local)
	awaitInbox(t, c.ben, "change Ana leak/05.txt 1")
}

func TestAnErasureOrALossOfAccessEmptiesTheInbox(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	first := c.comment(c.ana, "clerk", "@Ben She is the source.")
	c.comment(c.ana, "bid", "@Ben Sure?")
	awaitInbox(t, c.ben, "change Ana story.md 1", "change Ana tip.md 1", "mention Ana tip.md 1 @Ben She is the source.", "mention Ana tip.md 1 @Ben Sure?")
	must(c.ana.EraseComment(ctx, client.EraseCommentRequest{Doc: testnet.Doc(tip), Comment: first}))(t)
	awaitInbox(t, c.ben, "change Ana story.md 1", "change Ana tip.md 1", "mention Ana tip.md 1 @Ben Sure?")
	must(c.ana.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(tip)}))(t)
	awaitInbox(t, c.ben, "change Ana story.md 1")

	c.apart(func() {
		must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
	}, func() {
		c.ben.Write("news:story.md", "Too late.", client.Local)
	})
	for p, command := range map[*testnet.Peer]string{c.ben: "harborline inbox unsaved", c.ana: "harborline inbox set-aside list"} {
		until(t, "something to review", func() bool {
			return slices.ContainsFunc(awaitInbox(t, p).ToReview, func(r client.ToReview) bool { return r.Command == command })
		})
	}
}

func TestNobodyOfAClosedGroupCanBeMentionedOutsideIt(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	zed := c.withClosedGroup()
	for _, p := range []*testnet.Peer{c.ana, c.ben} {
		if people := must(p.Mentionable(ctx, "news"))(t); len(people) != 3 {
			t.Errorf("%s is offered %+v", p.Self.Name, people)
		}
		made := must(p.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(tip), Text: "@Zed @" + zed.Self.Person}))(t)
		if len(made.Unmatched) != 2 {
			t.Errorf("%s fails to mention only %q", p.Self.Name, made.Unmatched)
		}
	}
}

func TestAnInboxFollowsAShare(t *testing.T) {
	testnet.Virtual(t, testAnInboxFollowsAShare)
}

func testAnInboxFollowsAShare(t *testing.T) {
	ctx, s := t.Context(), shareStory(t, client.Write)
	s.editor.AwaitText("paper:secret-plan.md", "Nobody outside may know.")
	readAll(t, s.editor)
	must(s.gus.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(s.copy), Text: "Risky."}))(t)
	s.gus.Write(s.copy, "One.\n", client.Saved)
	if change := awaitInbox(t, s.editor, "comment gus port/story.md 1 Risky.", "change editor port/story.md 1").Entries[1]; !change.PassedOn {
		t.Errorf("the guest's change is %+v", change)
	}
	must(s.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(storyDoc)}))(t)
	awaitInbox(t, s.editor)
	awaitInbox(t, s.gus)
}

func TestAnInboxHasNothingOfAHistoryThatWasWithheld(t *testing.T) {
	c := newTip(t)
	c.comment(c.ana, "clerk", "She is the source.")
	c.rewrite(c.ana, "Shorter.\n")
	must(c.ana.Remove(t.Context(), testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
	dan := testnet.Device(t, "Dan", c.host)
	granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Write, NoHistory: true}))(t)
	must(dan.Join(t.Context(), granted.Link))(t)
	if change := awaitInbox(t, dan, "change Ana tip.md 1").Entries[0]; change.From != "" {
		t.Errorf("it is to be compared with a version that does not open: %+v", change)
	}
}
