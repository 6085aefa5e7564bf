package peer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnEditThatCrossedAMoveIsShownOnlyToTheNewPlacesReaders(t *testing.T) {
	for _, outsider := range []client.Level{client.Read, client.Write} {
		testnet.RunVirtual(t, string(outsider), func(t *testing.T) {
			c, ctx := colleaguesIn(t), t.Context()
			dan := testnet.Device(t, "Dan", c.host)
			c.begin(sourcedStory)
			c.withProbe(c.ben, client.Write)
			c.ana.Share(dan, "news", outsider)
			dan.AwaitText("news:story.md", sourcedStory)
			time.Sleep(time.Minute)
			const added = sourcedStory + "\nThe invoices came from Petrov.\n"
			whileOffline(c.ana, func() {
				_, _ = c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc(movedStory), client.WriteOptions{Wait: client.Local})
			})
			edit := c.ben.Write("news:story.md", added, client.Replicated)
			c.say(c.ben, client.CommentRequest{Text: "Sure?", Passage: &client.Passage{Quote: "from Petrov"}})
			time.Sleep(10 * time.Second)
			c.ana.Start().AwaitText(movedStory, added)
			time.Sleep(time.Minute)

			typed, _ := dan.Typed(ctx, client.TypedRequest{Doc: c.oldPlace()})
			got := wordsFor(t, dan, "news") + fmt.Sprintf("%+v %+v", must(dan.Comments(ctx, c.oldPlace()))(t), typed)
			if strings.Contains(got, "Petrov") || !strings.Contains(got, sourcedStory) {
				t.Errorf("a reader of the old place gets:\n%s", got)
			}
			wantCode(t, errorOf(dan.ReadAll(ctx, c.oldPlace(), edit.Version)), client.CodeNotFound)
			if errorOf(dan.Restore(ctx, c.oldPlace(), edit.Version, client.WriteOptions{Consent: client.Consent{Confirmed: true}})) == nil {
				t.Error("he restores it")
			}
			for _, p := range []*testnet.Peer{c.ana, c.ben} {
				if !strings.Contains(wordsFor(t, p, "news"), "Petrov") {
					t.Errorf("%s is not shown the edit", p.Self.Name)
				}
			}
		})
	}
}

func TestACommentThatCrossedAMoveIsShownOnlyToTheNewPlacesReaders(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", c.host)
		c.withProbe(dan, client.Read)
		c.ana.Share(dan, "news", client.Read)
		asked := c.say(c.cat, client.CommentRequest{Text: "Who says?"})
		time.Sleep(time.Minute)
		c.ben.Stop()
		c.moveIntoProbe()
		time.Sleep(time.Minute)
		whileOffline(c.ben, func() { // He may not comment at the new place, so these are sent as they are.
			c.say(c.ben, client.CommentRequest{Text: "Petrov.", Thread: asked.Thread})
			c.say(c.ben, client.CommentRequest{Text: "Call Petrov."})
		})
		c.ben.Start()
		time.Sleep(time.Minute)
		for _, p := range []*testnet.Peer{c.ana, c.ben, dan} {
			c.wantThreads(p, c.oldPlace(), "Call Petrov.", "Who says? / Petrov.")
		}
		c.wantThreads(c.cat, c.oldPlace(), "Who says?")
		if inbox := fmt.Sprintf("%+v", must(c.cat.Inbox(t.Context(), client.InboxOptions{}))(t)); strings.Contains(inbox, "Petrov") {
			t.Errorf("her inbox is %s", inbox)
		}
	})
}

func TestAnEditThatCannotFollowAMoveIsShownToTheAdminsWhileItWaits(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx, yes := colleaguesIn(t), t.Context(), client.WriteOptions{Consent: client.Consent{Confirmed: true}}
		dan := testnet.Device(t, "Dan", c.host)
		c.begin(sourcedStory)
		newSpace(t, c.ana, "probe", c.host)
		c.ana.Share(dan, "news", client.Admin)
		dan.AwaitText("news:story.md", sourcedStory)
		var edit client.Written
		whileOffline(c.ben, func() { edit = c.ben.Write("news:story.md", sourcedStory+"\nAsk Petrov.\n", client.Local) })
		must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("probe:story.md"), yes))(t)
		c.ben.Start()
		for _, waits := range []bool{true, false} {
			if !waits {
				must(c.ana.Accept(ctx, c.oldPlace(), edit.Version, yes))(t)
			}
			time.Sleep(2 * time.Minute)
			for p, want := range map[*testnet.Peer]bool{c.ana: true, c.ben: true, dan: waits, c.cat: false} {
				if got := strings.Contains(wordsFor(t, p, "news"), "Petrov"); got != want {
					t.Errorf("%s is shown the edit: %v; it waits: %v", p.Self.Name, got, waits)
				}
			}
		}
	})
}

func TestAWriterAtTheNewPlaceKeepsTheHistoryAfterALateEdit(t *testing.T) {
	for _, route := range []string{"copy", "move"} {
		for edit, text := range map[string]string{"correction": strings.Replace(tipNamed, "spring", "autumn", 1), "addition": tipNamed + "\nSoon.\n"} {
			testnet.RunVirtual(t, route+" "+edit, func(t *testing.T) {
				const there = "wide:story.md"
				c, ctx, yes := colleaguesIn(t), t.Context(), client.WriteOptions{Consent: client.Consent{Confirmed: true}}
				dan := testnet.Device(t, "Dan", c.host)
				c.withWide()
				c.ana.Share(dan, "wide", client.Write)
				c.begin(tipNamed)
				whileOffline(c.ben, func() { c.ben.Write("news:story.md", text, client.Local) })
				time.Sleep(time.Minute)
				if route == "move" {
					must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc(there), yes))(t)
				} else {
					must(c.ana.Copy(ctx, client.Selection{Doc: testnet.Doc("news:story.md")}, testnet.Doc(there), client.WriteOptions{BringBack: true, Consent: yes.Consent}))(t)
				}
				dan.AwaitText(there, tipNamed)
				c.ben.Start()
				time.Sleep(2 * time.Minute)
				now := string(must(dan.ReadAll(ctx, testnet.Doc(there), ""))(t))
				later := c.ana.Write(there, now+"\nOne.\n", client.Replicated)
				dan.AwaitText(there, now+"\nOne.\n")
				dan.Write(there, now+"\nTwo.\n", client.Replicated)
				must(dan.ReadAll(ctx, testnet.Doc(there), later.Version))(t)
				for _, p := range []*testnet.Peer{c.ana, c.cat, dan} {
					if !strings.Contains(wordsFor(t, p, "wide"), tipNamed) {
						t.Errorf("%s is not shown the first text", p.Self.Name)
					}
				}
			})
		}
	}
}
