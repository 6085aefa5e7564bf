package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// Ana takes a handle out of the story while Ben, who is away, types it into another paragraph.
const (
	handleDoc    = "news:tip.md"
	handleNamed  = "The board met.\n\nThe tip came from kim last week.\n\nMore to come.\n"
	handleClean  = "The board met.\n\nThe tip came from someone last week.\n\nMore to come.\n"
	handleTyped  = "The board sat.\n\nThe tip came from kim last week.\n\nMore to come. We wrote to kim today.\n"
	handleMerged = "The board sat.\n\nThe tip came from someone last week.\n\nMore to come. We wrote to kim today.\n"
	handleHeld   = "The board sat.\n\nThe tip came from someone last week.\n\nMore to come.\n"
)

// crossHandle plays that. What meanwhile does follows Ana's edit.
func (c *colleagues) crossHandle(meanwhile func()) {
	c.Helper()
	c.ana.Write(handleDoc, handleNamed, client.Saved)
	c.ben.AwaitText(handleDoc, handleNamed)
	c.apart(func() {
		c.ana.Write(handleDoc, handleClean, client.Saved)
		meanwhile()
	}, func() { c.ben.Write(handleDoc, handleTyped, client.Local) })
}

func (c *colleagues) awaitQuestion(p *testnet.Peer, doc string) client.Question {
	c.Helper()
	var open []client.Question
	until(c.T, "one question", func() bool {
		open = must(p.Questions(c.Context(), testnet.Doc(doc)))(c.T)
		return len(open) == 1
	})
	return open[0]
}

// wantClosedTo fails if a peer can open the version of a document that Ana has.
func (c *colleagues) wantClosedTo(p *testnet.Peer, doc string) {
	c.Helper()
	at, id := located(c.T, c.ana, doc), must(item.ParseID(c.stat(c.ana, doc).Version))(c.T)
	testnet.Eventually(c.T, p.Self.Name+" to hold the version", func() error {
		_, err := p.Running.Documents.Node.Reader.Item(at.Scope.Space, id)
		return err
	})
	marker := "Written after " + id.String()
	beside := testnet.Doc(doc).Scope + ":marker.md"
	c.ana.Write(beside, marker, client.Saved)
	p.AwaitText(beside, marker)
	if _, err := p.Running.Documents.Vault.Stat(at.Scope, at.Resource, id); err == nil {
		c.Fatalf("%s has the key to %s", p.Self.Name, doc)
	}
}

func (c *colleagues) wantToReview(p *testnet.Peer, text string) {
	c.Helper()
	inbox := must(p.Inbox(c.Context(), client.InboxOptions{}))(c.T)
	if !slices.ContainsFunc(inbox.ToReview, func(r client.ToReview) bool { return strings.Contains(r.Text, text) }) {
		c.Errorf("%s has %+v to review", p.Self.Name, inbox.ToReview)
	}
}

func TestAMergeWithWordsThatWereTakenOutStandsAndReachesNobodyNewUntilAnswered(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc(handleDoc)
	dan, gus := testnet.Device(t, "Dan", c.host), testnet.Device(t, "Gus", c.host)
	c.crossHandle(func() {})
	c.ana.AwaitText(handleDoc, handleMerged)
	c.awaitPaths(c.ana, "news", "story.md", "tip.md")
	if q := c.awaitQuestion(c.ana, handleDoc); !q.Holds || !slices.Equal(q.Words, []string{"kim"}) {
		t.Fatalf("the question is %+v", q)
	}
	c.wantToReview(c.ana, "tip.md")
	asks := func(w client.Warning) bool { return w.Field == "a merge" }
	if got := must(c.ana.Publish(ctx, client.PublishRequest{Doc: doc}))(t); !got.Held || !slices.ContainsFunc(got.Warnings, asks) {
		t.Errorf("publishing gives %+v", got)
	}
	wantCode(t, errorOf(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: doc, Who: gus.Self.Card, Level: client.Read})), client.CodeHeld)
	c.letInWithoutHistory(dan, draft)
	c.wantClosedTo(dan, handleDoc)

	later := handleMerged + "\nThe end.\n"
	c.ana.Write(handleDoc, later, client.Saved)
	c.wantClosedTo(dan, handleDoc)

	wantCode(t, errorOf(c.ana.Answer(ctx, client.AnswerRequest{Doc: doc, Questions: []string{c.story.Version}})), client.CodeConflict)
	c.cat.AwaitText(handleDoc, later)
	must(c.cat.Answer(ctx, client.AnswerRequest{Doc: doc, Questions: []string{c.awaitQuestion(c.cat, handleDoc).ID}}))(t)
	dan.AwaitText(handleDoc, later)
	if open := must(c.cat.Questions(ctx, client.Doc{}))(t); len(open) > 0 {
		t.Errorf("%+v are still open", open)
	}
}

// The second merge builds on an edit that the newcomer reads, and still has the words.
func TestAQuestionOutlastsAMergeWithAnEditThatHadNotSeenIt(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	dan := testnet.Device(t, "Dan", c.host)
	base := c.ana.Write(handleDoc, handleNamed, client.Saved).Version
	c.ana.Write(handleDoc, handleClean, client.Saved)
	c.ben.AwaitText(handleDoc, handleClean)
	c.apart(func() {
		c.letInWithoutHistory(dan, draft)
		c.ana.Write(handleDoc, "# Tip\n\n"+handleClean, client.Saved)
		dan.AwaitText(handleDoc, "# Tip\n\n"+handleClean)
		dan.Stop() // Otherwise Ben may hear of him.
	}, func() {
		must(c.ben.Put(ctx, testnet.Doc(handleDoc), strings.NewReader(handleTyped), client.WriteOptions{Base: base, Fork: true, Wait: client.Local}))(t)
		must(c.ben.Settle(ctx, testnet.Doc(handleDoc), local))(t)
	})
	c.ana.AwaitText(handleDoc, "# Tip\n\n"+handleMerged)
	c.awaitQuestion(c.ana, handleDoc)
	c.wantClosedTo(dan.Start(), handleDoc)

	c.ana.Write(handleDoc, handleHeld, client.Saved) // Taking the words out again is an answer too.
	dan.AwaitText(handleDoc, handleHeld)
}

func TestAGuestGetsNoVersionWithWordsThatAMergeAsksAbout(t *testing.T) {
	t.Parallel()
	s, ctx, doc := shareStory(t, client.Read), t.Context(), testnet.Doc(storyDoc)
	base := s.editor.Write(storyDoc, handleNamed, client.Saved).Version
	s.editor.Write(storyDoc, handleClean, client.Saved)
	s.gus.AwaitText(s.copy, handleClean)
	must(s.editor.Put(ctx, doc, strings.NewReader(handleTyped), client.WriteOptions{Base: base, Fork: true}))(t)
	s.editor.AwaitText(storyDoc, handleMerged)
	until(t, "the story to be held", func() bool { return must(s.editor.Shares(ctx, doc))(t)[0].HeldBack })
	if text, _ := s.gus.ReadAll(ctx, testnet.Doc(s.copy), ""); strings.Contains(string(text), "kim") {
		t.Errorf("the guest reads %q", text)
	}
	must(s.editor.Answer(ctx, client.AnswerRequest{Doc: doc, Questions: []string{must(s.editor.Questions(ctx, doc))(t)[0].ID}}))(t)
	s.gus.AwaitText(s.copy, handleMerged)
}

func TestAPassageIsHeldOutIfAReaderNeverHadItsWords(t *testing.T) {
	for _, reader := range []string{"a newcomer", "a guest"} {
		t.Run(reader, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			dan := testnet.Device(t, "Dan", c.host)
			c.crossHandle(func() {
				if reader == "a newcomer" {
					c.letInWithoutHistory(dan, draft)
				} else {
					must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(handleDoc), Who: dan.Self.Card, Level: client.Read}))(t)
				}
			})
			c.ana.AwaitText(handleDoc, handleHeld)
			q := c.awaitQuestion(c.ben, handleDoc)
			if !q.HeldOut || !q.Mine || !vault.IsConflictName(q.Path) {
				t.Fatalf("the question is %+v", q)
			}
			c.wantToReview(c.ben, "A passage of yours")
			c.ana.AwaitText("news:"+q.Path, handleTyped)
			if reader == "a newcomer" {
				dan.AwaitText(handleDoc, handleHeld)
				c.awaitPaths(dan, "news", "story.md", "tip.md")
			}
		})
	}
}

func TestASentenceThatBothChangedIsMarkedAndHoldsNothingBack(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc(handleDoc)
	const both = "Jones said that he was guilty."
	base := c.ana.Write(handleDoc, "Smith said that he was innocent.\n\nEnd.\n", client.Saved).Version
	c.ana.Write(handleDoc, "Jones said that he was innocent.\n\nEnd.\n", client.Saved)
	must(c.ana.Put(ctx, doc, strings.NewReader("Smith said that he was guilty.\n\nEnd.\n"), client.WriteOptions{Base: base, Fork: true}))(t)
	c.ben.AwaitText(handleDoc, both+"\n\nEnd.\n")
	q := c.awaitQuestion(c.ben, handleDoc)
	if q.Holds || !slices.Equal(q.Sentences, []string{both}) {
		t.Fatalf("the question is %+v", q)
	}
	if got := must(c.ana.Publish(ctx, client.PublishRequest{Doc: doc, DryRun: true}))(t); len(got.Warnings) > 0 {
		t.Errorf("publishing gives %+v", got)
	}
	must(c.ben.Answer(ctx, client.AnswerRequest{Doc: doc, Questions: []string{q.ID[:8]}}))(t)
	until(t, "the mark to go", func() bool { return len(must(c.ana.Questions(ctx, doc))(t)) == 0 })
}

func TestASuggestionWithWordsThatWereTakenOutAsksOrNoLongerFits(t *testing.T) {
	for _, newcomer := range []bool{false, true} {
		t.Run(fmt.Sprint("someone has come since: ", newcomer), func(t *testing.T) {
			c := newColleagues(t)
			c.ana.Write(handleDoc, handleNamed, client.Saved)
			id := suggest(t, c.ana, handleDoc, "More to come", "Ask kim")
			c.ana.Write(handleDoc, handleClean, client.Saved)
			if newcomer {
				c.letInWithoutHistory(testnet.Device(t, "Dan", c.host), draft)
				wantCode(t, decide(t, c.ana, handleDoc, id, true), client.CodeConflict)
				return
			}
			mustDecide(t, c.ana, handleDoc, id, true)
			c.ben.AwaitText(handleDoc, strings.Replace(handleClean, "More to come", "Ask kim", 1))
			if q := c.awaitQuestion(c.ben, handleDoc); !q.Holds || !slices.Equal(q.Words, []string{"kim"}) {
				t.Errorf("the question is %+v", q)
			}
		})
	}
}

func TestAPassageThatWasHeldOutOutlastsTheLimitOnHistory(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.crossHandle(func() { c.letInWithoutHistory(testnet.Device(t, "Dan", c.host), draft) })
	c.ana.AwaitText(handleDoc, handleHeld)
	held := "news:" + c.awaitQuestion(c.ana, handleDoc).Path
	c.ana.Write(handleDoc, handleHeld+"\nThe end.\n", client.Replicated)
	at := located(t, c.ana, handleDoc)
	until(t, "the history to be thinned", func() bool {
		n, _, _ := c.ana.Running.Documents.Vault.Thin(ctx, at.Scope, at.Resource, vault.Retention{KeepFor: time.Hour, Now: time.Now().Add(48 * time.Hour)})
		return n > 0
	})
	wantText(t, c.ana, held, handleTyped)
}

func TestAnEditThatFollowsAMoveMergesByTheSameRule(t *testing.T) {
	const moved = "news/desk:tip.md"
	for name, texts := range map[string][2]string{"she took the word out": {handleClean, handleTyped}, "he did": {handleTyped, handleClean}} {
		t.Run(name, func(t *testing.T) {
			c := newColleagues(t)
			c.withDesk()
			c.ana.Share(c.cat, "news/desk", client.Write)
			c.ana.Write(handleDoc, handleNamed, client.Saved)
			c.ben.AwaitText(handleDoc, handleNamed)
			c.ben.Config.NoSettling = true
			c.apart(func() {
				must(c.ana.Move(t.Context(), testnet.Doc(handleDoc), testnet.Doc(moved), confirmed))(t)
				c.ana.Write(moved, texts[0], client.Saved)
			}, func() { c.ben.Write(handleDoc, texts[1], client.Local) })
			c.ana.AwaitText(moved, handleMerged)
			c.awaitPaths(c.ana, "news/desk", "plan.md", "tip.md")
			if q := c.awaitQuestion(c.ana, moved); !q.Holds || !slices.Equal(q.Words, []string{"kim"}) {
				t.Errorf("the question is %+v", q)
			}
		})
	}
}

func TestAcceptingAnEditThatClashesBlanksNoWordElsewhere(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.ana.Write(handleDoc, handleNamed, client.Saved)
	c.ben.AwaitText(handleDoc, handleNamed)
	var edit client.Written
	c.apart(func() {
		c.ana.Write(handleDoc, handleTyped, client.Saved)
		must(c.ana.Remove(ctx, testnet.Doc(handleDoc), client.WriteOptions{}))(t)
	}, func() { edit = c.ben.Write(handleDoc, strings.Replace(handleClean, "met", "rose", 1), client.Local) })
	c.awaitReview(c.cat, 1)
	if made := must(c.cat.Accept(ctx, client.Doc{Scope: "news", Resource: edit.Resource}, edit.Version, agreed))(t); made.ConflictCopy == "" {
		t.Error("his wording has no copy")
	}
	wantText(t, c.cat, handleDoc, handleMerged)
	c.awaitQuestion(c.cat, handleDoc)
}

func TestAGuestsSentenceStaysThoughTheTeamTookOutOneOfItsWords(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.editor.Write(storyDoc, handleNamed, client.Saved)
	s.gus.AwaitText(s.copy, handleNamed)
	whileOffline(s.gus, func() { s.gus.Write(s.copy, handleTyped, client.Local) })
	s.editor.Write(storyDoc, handleClean, client.Saved)
	s.editor.AwaitText(s.copy, handleClean)
	s.gus.Start()
	s.reporter.AwaitText(storyDoc, handleMerged)
	open := must(s.reporter.Questions(t.Context(), testnet.Doc(storyDoc)))(t)
	if len(open) != 1 || !open[0].Holds {
		t.Fatalf("the questions are %+v", open)
	}
	must(s.reporter.Answer(t.Context(), client.AnswerRequest{Doc: testnet.Doc(storyDoc), Questions: []string{open[0].ID}}))(t)
	s.gus.AwaitText(s.copy, handleMerged)
}

// Ana moves the story without the word, while Ben's edit is merged with that text at the old place.
func TestAQuestionIsNotLostWhenItsMergeFollowsAMove(t *testing.T) {
	const moved = "news/desk:tip.md"
	c, ctx := newColleagues(t), t.Context()
	c.withDesk()
	c.ana.Share(c.cat, "news/desk", client.Write)
	base := c.ana.Write(handleDoc, handleNamed, client.Saved).Version
	c.ana.Write(handleDoc, handleClean, client.Saved)
	c.ben.AwaitText(handleDoc, handleClean)
	c.ben.Config.NoSettling = true
	c.apart(func() { must(c.ana.Move(ctx, testnet.Doc(handleDoc), testnet.Doc(moved), confirmed))(t) }, func() {
		must(c.ben.Put(ctx, testnet.Doc(handleDoc), strings.NewReader(handleTyped), client.WriteOptions{Base: base, Fork: true, Wait: client.Local}))(t)
		must(c.ben.Settle(ctx, testnet.Doc(handleDoc), local))(t)
		c.awaitQuestion(c.ben, handleDoc)
	})
	waiting := c.awaitReview(c.ana, 1)[0]
	must(c.ana.Accept(ctx, client.Doc{Scope: waiting.Scope, Resource: waiting.Resource}, waiting.Version, agreed))(t)
	wantText(t, c.ana, moved, handleHeld)
}

func TestAQuestionOutlastsItsWordsGoingAndComingBack(t *testing.T) {
	for _, how := range []string{"cut and pasted", "deleted and put again"} {
		t.Run(how, func(t *testing.T) {
			c := newColleagues(t)
			dan := testnet.Device(t, "Dan", c.host)
			c.crossHandle(func() {})
			c.ana.AwaitText(handleDoc, handleMerged)
			c.letInWithoutHistory(dan, draft)
			if how == "cut and pasted" {
				c.ana.Write(handleDoc, handleHeld, client.Saved)
				dan.AwaitText(handleDoc, handleHeld)
			} else {
				must(c.ana.Remove(t.Context(), testnet.Doc(handleDoc), client.WriteOptions{}))(t)
			}
			c.ana.Write(handleDoc, handleMerged, client.Saved)
			q := c.awaitQuestion(c.ana, handleDoc)
			c.wantClosedTo(dan, handleDoc)
			must(c.ana.Answer(t.Context(), client.AnswerRequest{Doc: testnet.Doc(handleDoc), Questions: []string{q.ID}}))(t)
			dan.AwaitText(handleDoc, handleMerged)
		})
	}
}

func TestAnOfflinePutOfAnInterimTextKeepsWhatItTookOut(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc(handleDoc)
	base := c.ana.Write(handleDoc, "One goes.\n\nTwo stays.\n\nThree goes.\n\nFour stays.\n", client.Saved).Version
	c.ben.AwaitText(handleDoc, "One goes.\n\nTwo stays.\n\nThree goes.\n\nFour stays.\n")
	const want = "We met a clerk.\n\nTwo stays.\n\nFour stays.\n\nWe rang a pilot.\n"
	whileOffline(c.ben, func() {
		for _, text := range []string{"We met Okafor.\n\nOne goes.\n\nTwo stays.\n\nFour stays.\n", "Two stays.\n\nThree goes.\n\nFour stays.\n\nWe rang Quill.\n"} {
			must(c.ben.Put(ctx, doc, strings.NewReader(text), client.WriteOptions{Base: base, Fork: true, Wait: client.Local}))(t)
		}
		read := string(must(c.ben.ReadAll(ctx, doc, ""))(t))
		c.ben.Write(handleDoc, strings.NewReplacer("Okafor", "a clerk", "Quill", "a pilot").Replace(read), client.Local)
		if now := c.stat(c.ben, handleDoc); len(now.Concurrent) > 0 {
			t.Errorf("%v are still to be merged with it", now.Concurrent)
		}
	})
	c.ben.Start()
	c.ana.AwaitText(handleDoc, want)
}

func TestANameThatWasCutFollowsAMoveThoughSomeoneTypedNextToIt(t *testing.T) {
	const moved, rest = "news/desk:tip.md", " Lund Berg Holm Dahl today.\n"
	c := newColleagues(t)
	c.withDesk()
	c.ana.Share(c.cat, "news/desk", client.Write)
	c.ana.Write(handleDoc, "Ask Petrov"+rest, client.Saved)
	c.ben.AwaitText(handleDoc, "Ask Petrov"+rest)
	c.ben.Config.NoSettling = true
	c.apart(func() {
		must(c.ana.Move(t.Context(), testnet.Doc(handleDoc), testnet.Doc(moved), confirmed))(t)
		c.ana.Write(moved, "Ask Petrov Quill"+rest, client.Saved)
	}, func() { c.ben.Write(handleDoc, "Ask"+rest, client.Local) })
	until(t, "the name to go", func() bool {
		return !strings.Contains(string(must(c.ana.ReadAll(t.Context(), testnet.Doc(moved), ""))(t)), "Petrov")
	})
}
