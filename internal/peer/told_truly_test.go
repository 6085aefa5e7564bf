package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAnAdminsOfflineErasureWithdrawsAtOnceAndSparesHerNextPublication(t *testing.T) {
	const story = "paper:tip.md"
	for then, served := range map[string]string{"publishes": "From a clerk.", "does nothing": "", "misses a publication of the name": ""} {
		testnet.RunVirtual(t, then, func(t *testing.T) {
			n, ctx := paperIn(t), t.Context()
			n.editor.Share(n.reporter, "paper", client.Admin)
			named := n.editor.Write(story, "From Petrov.", client.Replicated)
			public := n.publish(story)
			n.editor.Write(story, "From a clerk.", client.Replicated)
			time.Sleep(time.Minute)
			n.reporter.Stop() // Her own device has to finish it.
			whileOffline(n.editor, func() {
				wantCode(t, errorOf(n.editor.Erase(ctx, eraseOf(story, named.Version))), client.CodeTimeout)
				if up := n.public(); len(up) > 0 {
					t.Errorf("the withdrawal of %q is put off", up)
				}
				if then == "publishes" {
					public = must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Local}))(t)
				}
			})
			if then == "misses a publication of the name" {
				n.reporter.Start()
				must(n.reporter.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(story), Version: named.Version, As: "other.md", Despite: true, Wait: client.Replicated}))(t)
				n.reporter.Stop()
			}
			n.editor.Start()
			time.Sleep(time.Minute)
			n.serves(public.Link, served)
			awaitNoTrace(t, n.host.Config.Home, "Petrov")
			n.reporter.Start()
			time.Sleep(time.Minute)
			n.serves(public.Link, served)
		})
	}
}

func TestAWriterIsToldThatAGuestWaitsForAnAdminsDevice(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx, story := colleaguesIn(t), t.Context(), testnet.Doc("news:story.md")
		lee := testnet.Device(t, "Lee", c.host)
		must(lee.AddContact(ctx, "Ana", c.ana.Self.Card))(t)
		c.begin(tipNamed)
		shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: lee.Self.Card, Level: client.Read}))(t)
		want := func(behind bool, text string) {
			t.Helper()
			time.Sleep(time.Minute)
			lee.AwaitText(shared.Group+":story.md", text)
			if shares := must(c.ben.Shares(ctx, story))(t); len(shares) != 1 || shares[0].Behind != behind {
				t.Fatalf("while the guest has %q, the shares are %+v", text, shares)
			}
		}
		want(false, tipNamed)
		c.ana.Stop()
		c.ben.Write("news:story.md", tipCut, client.Replicated)
		want(true, tipNamed)
		c.ana.Start()
		want(false, tipCut)
		c.ben.Write("news:story.md", tipCut+"More.\n", client.Replicated)
		want(false, tipCut+"More.\n")
	})
}

func TestASuggestionIsCalledAcceptedOnlyIfTheMergeKeptIt(t *testing.T) {
	slow.Test(t)
	const story, text = "news:story.md", "The firm was paid three times for the ramp.\n\nThe mayor did not answer.\n"
	for _, play := range []struct{ name, replacement, others, own string }{
		{"its words are rewritten", "about four times", "three times=on several occasions", ""},
		{"its sentence is cut", "about four times", "The firm was paid three times for the ramp.\n\n=", ""},
		{"a cut meets a rewording", "", "three times=three whole times", ""},
		{"another sentence changes", "about four times", "answer=reply", ""},
		{"another sentence clashes", "about four times", "answer=reply", "answer=comment"},
	} {
		for _, order := range []string{"first", "last"} {
			testnet.RunVirtual(t, play.name+", accepted "+order, func(t *testing.T) {
				c := colleaguesIn(t)
				c.begin(text)
				id := suggest(t, c.cat, story, "three times", play.replacement)
				awaitSuggestion(t, c.ben, story, id, client.SuggestionOpen)
				change := func(p *testnet.Peer, how string) {
					if from, to, changes := strings.Cut(how, "="); changes {
						p.Write(story, edited(string(must(p.ReadAll(t.Context(), testnet.Doc(story), ""))(t)), from, to), client.Local)
					}
					time.Sleep(time.Minute)
				}
				if c.ben.Stop(); order == "last" {
					change(c.ana, play.others)
				}
				whileOffline(c.ben, func() {
					mustDecide(t, c.ben, story, id, true)
					change(c.ben, play.own)
				})
				if order == "first" {
					change(c.ana, play.others)
				}
				c.ben.Start()
				time.Sleep(time.Minute)
				now := string(must(c.cat.ReadAll(t.Context(), testnet.Doc(story), ""))(t))
				kept := strings.Contains(now, play.replacement) && !strings.Contains(now, "three")
				told := slices.ContainsFunc(must(c.cat.Inbox(t.Context(), client.InboxOptions{}))(t).Entries, func(e client.InboxEntry) bool { return e.Kind == client.InboxAccepted })
				if told != kept {
					t.Errorf("the inbox calls it accepted: %v, in %q", told, now)
				}
				if kept {
					awaitSuggestion(t, c.cat, story, id, client.SuggestionAccepted)
					return
				} else if awaitSuggestion(t, c.cat, story, id, client.SuggestionOutdated).Resolved {
					t.Error("it is resolved")
				}
				mustDecide(t, c.ana, story, id, false)
				awaitSuggestion(t, c.cat, story, id, client.SuggestionDeclined)
			})
		}
	}
}

func TestAnOldCommentThatComesLateIsUnreadHoweverManyHaveBeenRead(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx := colleaguesIn(t), t.Context()
		c.say(c.cat, client.CommentRequest{Text: "@Ben early"})
		time.Sleep(time.Minute)
		whileOffline(c.cat, func() { c.say(c.cat, client.CommentRequest{Text: "@Ben urgent"}) })
		for i := range 761 {
			time.Sleep(time.Millisecond)
			c.say(c.ana, client.CommentRequest{Text: fmt.Sprint("@Ben ", i)})
		}
		time.Sleep(time.Minute)
		if read := must(c.ben.MarkRead(ctx, client.MarkReadRequest{All: true}))(t); read.Read < 762 {
			t.Fatalf("he reads %+v", read)
		}
		awaitInbox(t, c.ben)
		c.cat.Start()
		awaitInbox(t, c.ben, "mention Cat story.md 1 @Ben urgent")
		readAll(t, c.ben)
		awaitInbox(t, c.ben)
	})
}
