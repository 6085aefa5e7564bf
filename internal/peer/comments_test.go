package peer_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

const (
	tip     = "news:tip.md"
	tipText = "The port paid three times its estimate.\n\nThe clerk Maria Lopez kept the invoices.\n\nNobody else bid.\n"
)

// newTip has Ana write a document, and waits until the others have it.
func newTip(t *testing.T) *colleagues {
	c := newColleagues(t)
	c.rewrite(c.ana, tipText)
	return c
}

func (c *colleagues) rewrite(p *testnet.Peer, text string) client.Written {
	c.Helper()
	written := p.Write(tip, text, client.Saved)
	for _, other := range []*testnet.Peer{c.ana, c.ben, c.cat} {
		other.AwaitText(tip, text)
	}
	return written
}

func (c *colleagues) comment(p *testnet.Peer, quote, text string) string {
	c.Helper()
	return must(p.Comment(c.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Passage: &client.Passage{Quote: quote}, Text: text, Wait: client.Local}))(c.T).ID
}

func (c *colleagues) reply(p *testnet.Peer, thread, text string) string {
	c.Helper()
	return must(p.Comment(c.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Thread: thread, Text: text, Wait: client.Local}))(c.T).ID
}

func (c *colleagues) resolve(p *testnet.Peer, thread string) {
	c.Helper()
	must(p.ResolveThread(c.Context(), client.ResolveRequest{Doc: testnet.Doc(tip), Thread: thread, Wait: client.Local}))(c.T)
}

// awaitThreads waits for threads of the form "[passage](what it was) comment / reply, resolved".
func (c *colleagues) awaitThreads(p *testnet.Peer, doc string, want ...string) {
	c.Helper()
	testnet.Eventually(c.T, p.Self.Name+"'s comments", func() error {
		comments, err := p.Comments(c.Context(), testnet.Doc(doc))
		var got []string
		for _, t := range comments.Threads {
			line := "[]"
			if t.Passage != nil {
				line = "[" + t.Passage.Quote + "]"
			}
			if t.Was != "" {
				line += "(" + t.Was + ")"
			}
			line += " " + t.Text
			for _, reply := range t.Replies {
				line += " / " + reply.Text
			}
			if t.Resolved {
				line += ", resolved"
			}
			got = append(got, line)
		}
		if err == nil && !slices.Equal(got, want) {
			err = fmt.Errorf("they are %q", got)
		}
		return err
	})
}

// remarksOn counts the versions that a peer stores in the margin of a document.
func remarksOn(p *testnet.Peer, doc client.Document) int { return p.Running.CountRemarks(doc) }

func TestCommentsMadeApartAllStandAndFollowTheirPassages(t *testing.T) {
	c := newTip(t)
	times, bid := c.comment(c.ana, "three times", "Source?"), c.comment(c.ana, "Nobody else bid.", "Sure?")
	c.awaitThreads(c.ben, tip, "[three times] Source?", "[Nobody else bid.] Sure?")
	c.apart(func() {
		c.resolve(c.ana, times)
		c.resolve(c.ana, bid)
		c.ana.Write(tip, "Nobody else bid.\n\nBy May the port had paid three or four times its estimate.\n\nInvoices exist.\n", client.Saved)
	}, func() {
		c.reply(c.ben, times, "The invoices.")
		c.comment(c.ben, "Maria Lopez", "Cut this.")
	})
	for _, p := range []*testnet.Peer{c.ana, c.ben, c.cat} {
		c.awaitThreads(p, tip, "[](Maria Lopez) Cut this.", "[Nobody else bid.] Sure?, resolved", "[three or four times](three times) Source? / The invoices.")
		c.awaitPaths(p, "news", "story.md", "tip.md")
	}
	if log := must(c.cat.Log(t.Context(), testnet.Doc(tip)))(t); len(log) != 2 {
		t.Errorf("the history is %+v", log)
	}
	wantNotOnDisk(t, c.host.Config.Home, "Source?", "Cut this.")
}

func TestBadCommentsAreRefused(t *testing.T) {
	c := newTip(t)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Share(dan, "news", client.Read)
	c.comment(c.ana, "clerk", "Who?")
	c.awaitThreads(dan, tip, "[clerk] Who?")
	_, err := dan.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(tip), Text: "Me too."})
	wantCode(t, err, client.CodeForbidden)
	for _, bad := range []struct {
		client.CommentRequest
		code client.Code
	}{
		{client.CommentRequest{Text: " \u200b\n"}, client.CodeInvalid},
		{client.CommentRequest{Text: strings.Repeat("x", 17<<10)}, client.CodeTooLarge},
		{client.CommentRequest{Text: "x", Thread: "abcdef12"}, client.CodeNotFound},
		{client.CommentRequest{Text: "x", Passage: &client.Passage{Quote: "absent"}}, client.CodeNotFound},
		{client.CommentRequest{Text: "x", Passage: &client.Passage{Quote: "The"}}, client.CodeInvalid},
		{client.CommentRequest{Text: "x", Passage: &client.Passage{Quote: "The", Occurrence: 3}}, client.CodeInvalid},
		{client.CommentRequest{Text: "x", Passage: &client.Passage{}}, client.CodeInvalid},
	} {
		bad.Doc = testnet.Doc(tip)
		_, err := c.ana.Comment(t.Context(), bad.CommentRequest)
		wantCode(t, err, bad.code)
	}
	c.awaitThreads(c.ana, tip, "[clerk] Who?")
}

func TestCommentsStayOutOfCopiesFoldersAndMoves(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	dir := filepath.Join(t.TempDir(), "news")
	must(c.ben.AddFolder(ctx, dir, "news"))(t)
	c.comment(c.ana, "clerk", "She is the source.")
	c.awaitThreads(c.ben, tip, "[clerk] She is the source.")
	c.ana.Write("news:later.md", "later", client.Saved)
	visible := func() []string { return must(filepath.Glob(filepath.Join(dir, "[^.]*")))(t) }
	until(t, "the folder to follow", func() bool {
		files := visible()
		return len(files) >= 3 && slices.Contains(files, filepath.Join(dir, "later.md"))
	})
	wantNotOnDisk(t, dir, "She is the source.")
	if files := visible(); len(files) != 3 {
		t.Errorf("the folder has %v", files)
	}

	public := must(c.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(tip)}))(t).Scope + ":tip.md"
	c.ana.AwaitText(public, tipText)
	c.awaitThreads(c.ana, public)
	_, err := c.ana.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(public), Text: "x"})
	wantCode(t, err, client.CodeInvalid)

	must(c.ana.Move(ctx, testnet.Doc(tip), testnet.Doc("news:renamed.md"), local))(t)
	c.awaitThreads(c.ana, "news:renamed.md", "[clerk] She is the source.")
	newSpace(t, c.ana, "wire", c.host)
	must(c.ana.Move(ctx, testnet.Doc("news:renamed.md"), testnet.Doc("wire:tip.md"), local))(t)
	c.awaitThreads(c.ana, "wire:tip.md")
	c.awaitThreads(c.ben, "news:renamed.md", "[](clerk) She is the source.")
}

func TestANewcomerGetsCommentsOnlyWithTheHistory(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	story := testnet.Doc("news:story.md")
	must(c.ana.Comment(ctx, client.CommentRequest{Doc: story, Text: "Spike it."}))(t)
	must(c.ana.Remove(ctx, story, local))(t)
	name := c.comment(c.ana, "Maria Lopez", "Cut her name.")
	c.rewrite(c.ana, strings.Replace(tipText, " Maria Lopez", "", 1))

	dan, eve := testnet.Device(t, "Dan", c.host), testnet.Device(t, "Eve", c.host)
	c.ana.Share(dan, "news", client.Read)
	c.awaitThreads(dan, tip, "[](Maria Lopez) Cut her name.")
	befriend(t, eve, c.ana)
	must(c.ana.Grant(ctx, client.GrantRequest{Who: eve.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t)
	c.reply(c.ana, name, "Done.")
	c.comment(c.ana, "clerk", "Enough?")
	c.awaitThreads(eve, tip, "[] Done.", "[clerk] Enough?")
	c.awaitThreads(dan, tip, "[](Maria Lopez) Cut her name. / Done.", "[clerk] Enough?")

	// What counts is what their keys open, whatever the program shows.
	until(t, "the ciphertext to arrive", func() bool {
		return remarksOn(dan, c.story) == 1 && remarksOn(eve, c.story) == 1 && remarksOn(eve, c.stat(c.ana, tip)) == 3
	})
	if opened := eve.Running.OpenRemarks(c.stat(c.ana, tip)); strings.Contains(opened, "Maria") || strings.Contains(opened, "Cut her") || !strings.Contains(opened, "Enough?") {
		t.Errorf("Eve's keys open %q", opened)
	}
	if opened := dan.Running.OpenRemarks(c.story) + eve.Running.OpenRemarks(c.story); opened != "" {
		t.Errorf("of the deleted document's comments, their keys open %q", opened)
	}
}

func TestCommentsOutlastErasedVersionsAndGoWithTheirDocument(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	doc := c.stat(c.ana, tip)
	c.comment(c.ben, "Maria Lopez", "Cut.")
	times := c.comment(c.ben, "three times", "Source?")
	c.awaitThreads(c.ana, tip, "[three times] Source?", "[Maria Lopez] Cut.")
	c.rewrite(c.ana, "Draft. "+strings.Replace(tipText, " Maria Lopez", "", 1))
	must(c.ana.Erase(ctx, eraseOf(tip, doc.Version)))(t)
	c.awaitThreads(c.ben, tip, "[] Cut.", "[three times] Source?")

	c.rewrite(c.ana, "Final. The port paid three times its estimate.\n")
	must(c.ana.SetRetention(ctx, client.Retention{Space: "news", Days: 1}))(t)
	sweep(t, c.ana, 72*time.Hour)
	until(t, "the old version to go", func() bool { return len(must(c.ben.Log(ctx, testnet.Doc(tip)))(t)) == 1 })
	c.awaitThreads(c.ben, tip, "[] Cut.", "[three times] Source?")

	_, err := c.cat.EraseComment(ctx, client.EraseCommentRequest{Doc: testnet.Doc(tip), Comment: times})
	wantCode(t, err, client.CodeForbidden)
	must(c.ana.EraseComment(ctx, client.EraseCommentRequest{Doc: testnet.Doc(tip), Comment: times}))(t)
	c.awaitThreads(c.ben, tip, "[] Cut.")

	c.apart(func() { must(c.ana.Erase(ctx, eraseOf(tip, "")))(t) }, func() { c.comment(c.ben, "Final.", "Made offline.") })
	for _, p := range []*testnet.Peer{c.host, c.ana, c.ben, c.cat} {
		until(t, p.Self.Name+" to hold no comments", func() bool { return remarksOn(p, doc) == 0 })
	}
}

func TestAFirstCommentThatCrossesAnErasureIsSweptUp(t *testing.T) {
	c := newTip(t)
	doc := c.stat(c.ana, tip)
	c.apart(func() { must(c.ana.Erase(t.Context(), eraseOf(tip, "")))(t) }, func() { c.comment(c.ben, "clerk", "Made offline.") })
	until(t, "the comment to arrive", func() bool { return c.ana.Running.OpenRemarks(doc) != "" })
	sweep(t, c.ana, 0)
	for _, p := range []*testnet.Peer{c.host, c.ana, c.ben} {
		until(t, p.Self.Name+" to hold no comments", func() bool { return remarksOn(p, doc) == 0 })
	}
}

func TestAWriterCannotEraseADocumentFromUnderAColleaguesComment(t *testing.T) {
	c := newColleagues(t)
	c.rewrite(c.ben, tipText)
	c.comment(c.cat, "clerk", "Who?")
	c.awaitThreads(c.ben, tip, "[clerk] Who?")
	_, err := c.ben.Erase(t.Context(), eraseOf(tip, ""))
	wantCode(t, err, client.CodeForbidden)
	c.ben.AwaitText(tip, tipText)
}

func TestARemovedWritersSavedCommentsStayAndLateOnesDoNotCount(t *testing.T) {
	c, ctx := newTip(t), t.Context()
	doc := c.stat(c.ana, tip)
	first := c.comment(c.ben, "clerk", "One.")
	must(c.ben.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(tip), Thread: first, Text: "Two."}))(t)
	c.awaitThreads(c.cat, tip, "[clerk] One. / Two.")
	c.apart(func() {
		must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
	}, func() { c.reply(c.ben, first, "Backdated.") })
	until(t, "the late reply to arrive", func() bool { return remarksOn(c.cat, doc) == 3 })
	c.reply(c.ana, first, "Three.")
	c.awaitThreads(c.cat, tip, "[clerk] One. / Two. / Three.")
	if late := c.awaitReview(c.ana, 1)[0]; late.Comment != "Backdated." {
		t.Errorf("%+v waits for review", late)
	}
}

func TestACommentKeepsItsPlaceWhenTheSaveThatItWasMadeOnIsThinned(t *testing.T) {
	c := newTip(t)
	doc := c.stat(c.ana, tip)
	version := doc.Version
	for i := range 12 {
		if version = must(c.ana.Running.Type(doc, strings.Repeat("So. ", i)+tipText, version))(t); i == 3 {
			c.comment(c.ana, "three times", "Source?")
		}
	}
	must(c.ana.Await(t.Context(), "news", version, client.WriteOptions{}))(t)
	sweep(t, c.ana, time.Hour)
	until(t, "the saves to go", func() bool { return len(must(c.ben.Log(t.Context(), testnet.Doc(tip)))(t)) == 2 })
	c.awaitThreads(c.ben, tip, "[three times] Source?")
}
